# wrong-3200: a line was stored although its predecessor got `history_mismatch`

An independent model tester found it. The upload recorded that refusal without the line's request ID. `after_any` then took the ID for another writer's, and `after` reported that no line had it.

All refusals of a valid line now go through one function, which keeps the ID.

Test: `line_is_stored_after_history_mismatch_of_predecessor`.
