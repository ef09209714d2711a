# promise-520: Distant voters never report a missing predecessor

- **Found by:** An independent model tester.
- **Symptom:** With round trips of 300 ms between healthy voters, an append with a missing `after` got `outcome_unknown` instead of `predecessor_missing`. A Kafka batch after a lost one got REQUEST_TIMED_OUT on each retry instead of OUT_OF_ORDER_SEQUENCE_NUMBER. Round trips of 200 ms passed, and at 235 ms beside leader reads about half of the answers were affected. Under a flood of evicted appends at 300 ms, another producer's median latency rose from 0.5 s to about 1.4 s, probably because the gateway resends them.
- **Cause:** The fix of [wrong-460](wrong-460-unconfirmed-predecessor-missing.md) confirms the leadership before the refusal. That heartbeat round starts at the order deadline, 250 ms before the append's own, and `refusalConfirmationTimeout` is those 250 ms.
- **Attempt:** With a `refusalConfirmationTimeout` of 1 s the case failed with the same codes, because the append's deadline passes first.
- **Rejected:** Confirming when the append is deferred, and not when it is refused. That is linearizable, but a leader that is deposed during the wait would report a predecessor as missing that its successor has long stored.
- **Fix:** The sequencer measures its last commit, which is a round to a majority and a sync. It reserves twice that for the confirmation, at least 250 ms, and ends the wait for a predecessor that much earlier, by at most half of the timeout.
- **Cost:** None while commits take under 125 ms. After a sudden rise of the round trip, the answer stays indefinite until one append has committed.
- **Tests:** `TestDistantVotersLeaveTimeToConfirmAMissingPredecessor`, and the case `distant_voters_never_report_missing_predecessor`.
