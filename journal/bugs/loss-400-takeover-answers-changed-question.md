# loss-400: A takeover answered a question that the operator had not read

- **Found by:** A model developer, from the remainder of [loss-287](loss-287-superseded-copy-escapes-refutation.md).
- **Symptom:** One voter had a copy's directory that no majority could refute. All five asked only about another directory, and each got one `--take-over`. The copy's log replaced an acknowledged event in three of four runs.
- **Cause:** The peers' takeovers ended the copy's quarantine, so its question changed to that about its origin. A request does not name its question, and answered the new one.
- **Fix:** A voter records the questions that its statuses have asked since the last request for a takeover. If it now asks about its origin or an incomplete recovery, and has asked anything else, it refuses one request and quotes the current warning.
- **Cost:** One more command if the question has changed, even if the operator has read the new one. No format changes.
- **What remains:** The record is in memory and common to all operators. It does not cover a restart between the status and the answer, or a script that repeats a refused command. That became [loss-490](loss-490-repeated-takeover-vouches-for-copy.md), whose fix replaced this one.
- **Tests:** The case `takeover_vouches_for_unrefuted_copy`. Random nonces keep the question from changing in some of its runs, which then pass without the fix.
