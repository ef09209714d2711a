# The copy after a failover stored results without their cursor moves

- **Found by:** An independent model tester.
- **Symptom:** After the copy, the refund worker decided ten claims again, because its cursor was still before them.
- **Cause:** An export did not say which appends had moved a cursor. Nor did the log: a batch listed its moves without their appends.
- **Fix:** A batch names those appends in a directory entry that older readers skip, and an export marks them with `moves_cursor`. An import into a restored cluster omits and lists them.
  The worker then derives each result once, from the copied input.
- **Rejected:** Repeating the moves. The inputs get other offsets, and the worker may already have processed inputs that producers sent again.
- **What remains:** In a batch of v0.4.0 that has a move, every append is marked. A filtered export has no marks, so the documented copy uses no filter.
- **Tests:** The cases `copy_after_failover_repeats_results_of_fenced_worker` and `copy_from_restored_end_stores_each_lost_event_once`, and `TestBatchNamesTheAppendsThatMoveCursors`.
