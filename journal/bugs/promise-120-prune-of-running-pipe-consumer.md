# `cursors prune` deleted the cursor of a running pipe consumer

- **Found by:** An independent model tester.
- **Symptom:** The cursor of a caught-up `tail --save-on-read --topic` was pruned, and the tail exited at its next save.
- **Cause:** Such a cursor stays at the newest printed event, because nothing proves that the consumer has processed it. With a filter, that event may be old, so the cursor looked abandoned.
- **Fix:** Advancing the cursor could skip that event, and `prune` does not know the filter. The tail therefore saves its cursor each second also if the offset is unchanged, and `prune` keeps the cursors that change within 3 s.
  Only a conflict in such a save ends the tail. After a save with an unknown outcome, it accepts a new version with its own offset.
- **Cost:** One write a second for each idle pipe consumer, and 3 s for a `prune` that selects a cursor, unless its position is `end`.
  The cursor's lag still counts from the last match. A tail that is stopped or cannot save during those 3 s looks abandoned.
  A pause of its gateway, follower, voter or leader is no such case while it can reach another member: none of 20 cursors was deleted.
- **Tests:** The cases `prune_deletes_cursor_of_running_pipe_consumer` and `tail_exits_during_loss_of_quorum`, and `TestOnlyAnotherClientsWriteConflictsAfterARenewal`.
