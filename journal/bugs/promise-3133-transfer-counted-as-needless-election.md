# promise-3133: A transfer counted as a needless election

**Found by** an independent model tester.

**Symptom.** With syncs of 40 ms, a transfer raised the failover timeout and began a hold-down.

**Cause.** The failover monitor went on watching a leader that had resigned, and recorded the end of its heartbeats as a silence.

**Fix.** A resignation ends the watch.

**Tests.** `transfer_counts_as_needless_election` and `TestTransferOfADistantLeaderIsNoNeedlessElection`.
