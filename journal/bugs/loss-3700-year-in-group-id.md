# The retention removed unread records of a group with a year in its ID

- **Found by:** The author of the fix of loss-3440, as its remainder.
- **Symptom:** The paused group `billing-2027`, which had not committed yet, read none of its 5 records.
- **Cause:** The retention ignores groups without a commit whose ID is new at each start. It took that test from the cursors' quota, where any four digits count, and where a wrong match costs little.
- **Fix:** A test of its own, which errs towards keeping records: `console-consumer-NUMBER`, or a word of at least 8 hexadecimal digits that changes twice between letters and numerals.
- **Cost:** A group that never commits and has a counter, a timestamp or another random part in its ID stops the retention until a trim names it. So does about one in nine random IDs with only 8 hexadecimal digits. The status names the group.
- **Not covered:** A group with a random ID is protected from the retention only from its first commit on, as the manual says.
- **Tests:** `TestOnlyRandomGroupIDsAreIgnoredByTheRetention`, and the case `retention_ignores_group_with_year_in_its_id`.
