# The first object of a trimmed log needed its deleted predecessor

- **Found by:** An independent model tester.
- **Symptom:** Damage in that object failed a restore despite an intact voter. It was never written again, so voters stopped removing segments.
- **Cause:** Both took the catalog from the preceding object's index, and the repair also proved the store by that object.
- **Fix:** A restore whose last intact object is trimmed and deleted begins a new catalog. A repair takes the catalog from the damaged object's index or from the log's record, and proves the store by another object. The search for lost newest objects stops at the trim, so it uploads no deleted object again.
- **Tests:** `TestFirstObjectOfATrimmedLogIsWrittenAgain`, and the cases `restore_fails_on_damaged_first_object_of_trimmed_log` and `first_object_of_trimmed_log_is_not_rewritten`.
