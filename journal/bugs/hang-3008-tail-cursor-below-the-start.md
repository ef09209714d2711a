# `tail --cursor` created its cursor below the start

- **Found by:** An independent model tester.
- **Symptom:** Just after a trim, a new tail failed at every run.
- **Cause:** It took the start from one member's status, which lags.
- **Fix:** It asks the leader, before and after it creates the cursor.
- **Tests:** The case `tail_creates_its_cursor_below_the_start`.
