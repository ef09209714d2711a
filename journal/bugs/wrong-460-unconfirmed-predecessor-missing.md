# A deposed leader reported an acknowledged predecessor as missing

**Found by** an independent model tester, in a random run that isolated the leader. v0.2.0 has it too.

**How it showed.** The leader and a gateway were cut off, and a new leader acknowledged `order`. After that, `AppendAfter("payment", "order")` with a deadline
of 400 ms got the permanent `predecessor_missing` through that gateway. A leader that was paused for 6 s gave the same answer to an HTTP line with the default timeout.

**Cause.** The sequencer refused a held append from its own term's log, at the order deadline or at an eviction. Nothing checked that the term was still the latest.

**Fix.** The sequencing driver delivers such a refusal only after a heartbeat round that began after the decision and succeeded in the same term. Otherwise the answer is
`not_leader` or `no_quorum`, and the member sends the append on to the next leader if time remains. The sequencer's decisions are unchanged, and the refusals of one step share one confirmation.

**The other refusals.** `request_id_conflict` comes from committed appends only. The `predecessor_missing` for a gap in a chain or for an uncommitted Kafka overlap stays immediate, because its senders resend.
One unconfirmed refusal remains, known from reading only: a deposed leader that still knows feature level 1 refuses an event with a topic, although its successor may have raised the level.
That needs a pause or partition during the last step of an upgrade from v0.1.0.

**Cost.** `predecessor_missing` takes one more heartbeat round. If that takes over 250 ms, the answer is `no_quorum`. With a timeout under 1 s, a leader without a majority
answers up to 250 ms after the deadline. No format changes. The simulator has its own driver, which does not confirm these refusals.

**Tests.** `TestMissingPredecessorNeedsConfirmedLeadership`, and the case `deposed_leader_reports_missing_predecessor`. `TestEveryAppendIsAnsweredByDeadlineOrShutdown` expected
`predecessor_missing` from a leader without a majority, which was this bug, and now expects `no_quorum`.
