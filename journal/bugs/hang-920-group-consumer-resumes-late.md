# hang-920: A franz-go group consumer resumed late after an outage

- **Found by:** `random_faults`, once, while the hypervisor took about a third of the CPU time. Both consumers of one group received nothing for 36 s after two losses of the quorum. That run kept no logs.
- **Cause:** `random_faults` now traces each request of its group consumers. With only outages as faults, all four consumers showed this:
  1. An automatic commit gets `COORDINATOR_NOT_AVAILABLE`, so franz-go forgets the coordinator.
  2. FindCoordinator needs a leader read, and fails. Heartbeats would have succeeded, but cannot be sent, and the consumer gives its partitions up after its session timeout.
  3. franz-go has queued one commit for each second of the outage. It joins again only after a backoff of up to 5 s, and after it has sent those commits one by one.

  The delay is thus 5 s plus the outage's seconds times the latency of a commit. That latency was 10 to 40 ms here, and 0.45 s in an earlier run with twelve groups. 36 s needs about 1.6 s, which was never reproduced.
- **Wrong guess:** That the queued commits are always refused. The coordinator had kept the sessions, and stored each. They are refused only if the session expires during the backoff.
- **Fix:** Without a quorum, FindCoordinator names the member itself if it has the group, and otherwise the best candidate. A wrong member has not loaded the group, and answers as before.
  A member that alone lacks a leader still fails, because others know better. With the same seed, no consumer lost its session, against 4 of 4 before.
  A connection also remembers the member ID of its last refused commit, and refuses it again without a read.
- **Not built:** Answering a repeated equal commit without a write. It would report a success after another writer has moved the cursor.
- **Not covered:** A consumer whose coordinator fails during the outage still joins again, behind its queue.
- **Tests:** `TestConsumerFindsItsCoordinatorAndKeepsItsSessionWithoutAQuorum` and `TestQueuedCommitsOfARemovedConsumerNeedOneLeaderRead`.
