# `QUORLOG_HEADER` filtered `read` and `tail`

- **Found by:** An independent model tester.
- **Symptom:** A variable that was exported for `append` made readers omit events, and moved a cursor past them.
- **Cause:** `--header` was missing from the flags whose variables start with `QUORLOG_READ_`.
- **Fix:** It is now among them. No other filter shares its name with a flag of `append`.
- **Cost:** A reader that set the variable needs an upgrade step.
- **Tests:** `TestOnlyReadVariablesSelectEvents`.
