# hang-3582: passing the cursor that the status named did not release the retention

- **Found by:** an independent model tester.
- **Symptom:** A running group without commits stopped the retention. After `trim --pass-cursor` with the name in the warning, it stopped again at the next record.
- **Cause:** The planner of the fix of loss-3440 compared names only with the group, both when it repeated them and when it chose the subscriptions of the record.
- **Fix:** Both accept the names of the group's cursors too.
- **Tests:** kafka/named_cursor_of_running_group_stops_retention_again.
