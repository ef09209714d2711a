# The test of an idle gateway raced with its first confirmation

- **Found by:** A model that ran the tests on busy CPUs.
- **Symptom:** `TestGatewayIsIdleWithoutWaitingReaders` failed with "2 confirmations for one read".
- **Cause:** A gateway [confirms the end of the log when it starts](promise-1-first-follower-read-without-quorum.md), unless a read has done so first, and then every 3 s. The test allowed only the read's confirmation, so it passed only if the read came first.
- **Fix:** The test waits for the first confirmation. It then allows exactly one for the read, and at most one for each elapsed `idleConfirmInterval`. The product is unchanged.
