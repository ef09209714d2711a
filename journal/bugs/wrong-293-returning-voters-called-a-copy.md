# wrong-293: Voters that returned to former addresses were called a copy

- **Found by:** An independent model tester.
- **Symptom:** For 3 s their statuses reported conflicting logs, and advised an empty directory.
- **Cause:** The fix of hang-285 refused them with the verdict of a divergence.
- **Fix:** That wait ends the connection without a verdict.
- **Cost:** None.
- **Tests:** The case `returning_voters_are_called_a_copy`.
