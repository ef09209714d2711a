# loss-3580: a name from an earlier trim passed a recreated group

- **Found by:** an independent model tester.
- **Symptom:** A trim named a stopped group. Its cursor was later deleted and a consumer started. The next trim, without names, removed its unread records.
- **Cause:** The fix of loss-3440 repeated every name of the previous trim for a group that now ran without an offset. It inferred that the group had been in that state when it was named.
- **Fix:** The record states which names belong to running groups without an offset (`RunningNames`), and only those are repeated. The state removes a name when its group's entry or one of its cursors is created, so a restart or a commit ends the pass even if no trim sees it. A service that never commits must therefore be named after each restart.
- **Tests:** kafka/old_name_passes_recreated_group, `TestRunningNamesEndWithARestartOrACommit`.
