# A member's first follower read needed a quorum

- **Found by:** An independent model tester.
- **Symptom:** Without a quorum, `read --consistency follower` failed on voters and gateways that had served no read since their start.
- **Cause:** A member answers only after one confirmation, so that a restart never shortens its log. Voters and gateways asked for it only when a reader came.
- **Fix:** They ask when they start. An idle gateway repeats that every 3 s, because it would otherwise serve the log as of its start.
- **Cost:** 200 confirmations a second for 600 idle gateways.
- **Tests:** `TestFirstFollowerReadNeedsNoQuorum`, and the bug's case.
