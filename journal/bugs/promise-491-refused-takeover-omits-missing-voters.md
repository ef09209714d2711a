# promise-491: The refusal of a takeover said that all other voters answer

- **Found by:** An independent model tester, in the fix of [loss-400](loss-400-takeover-answers-changed-question.md).
- **Symptom:** With two voters down, the status advised starting them, and the refusal of a `--take-over` said "all other voters answer".
- **Cause:** `Attest` built the warning without the missing voters.
- **Fix:** The refusal first got the list of absent voters from the status. The fix of [loss-490](loss-490-repeated-takeover-vouches-for-copy.md) then removed that refusal, so `recover` prints only the status's own warning.
- **Cost:** None.
- **Tests:** The case `refused_takeover_misquotes_warning`.
