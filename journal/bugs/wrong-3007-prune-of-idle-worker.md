# `cursors prune` deleted the cursor of an idle worker

- **Found by:** An independent model tester.
- **Symptom:** The refund example then decided every claim again.
- **Cause:** The command knows a running reader by its saves, and a worker that uses `move_cursor` saves nothing while idle.
- **Fix:** From feature level 5 a cursor records that an append has moved it, and the command keeps it unless the position is `end`. The example also saves while idle.
- **Tests:** The cases `prune_deletes_cursor_of_running_refund_worker` and `prune_keeps_cursor_that_appends_move`.
