# promise-520: Distant voters never report a missing predecessor (open)

- **Found by:** An independent model tester.
- **Symptom:** With round trips of 300 ms between healthy voters, an append with a missing `after` got `outcome_unknown` instead of `predecessor_missing`. A Kafka batch after a lost one got REQUEST_TIMED_OUT on each retry instead of OUT_OF_ORDER_SEQUENCE_NUMBER. Round trips of 200 ms passed, and at 235 ms beside leader reads about half of the answers were affected. Under a flood of evicted appends at 300 ms, another producer's median latency rose from 0.5 s to about 1.4 s, probably because the gateway resends them.
- **Cause:** The fix of [wrong-460](wrong-460-unconfirmed-predecessor-missing.md) confirms the leadership before the refusal. That heartbeat round starts at the order deadline, 250 ms before the append's own, and `refusalConfirmationTimeout` is those 250 ms.
- **Attempt:** With a `refusalConfirmationTimeout` of 1 s the case failed with the same codes, because the append's deadline passes first. A fix must also end the wait for the predecessor earlier, by the measured round trip, which changes when every held append is refused. That was not tried. The confirmation stays: without it the answer can be wrong, and with it only indefinite.
- **Cost:** None.
- **Tests:** The case `distant_voters_never_report_missing_predecessor`.
