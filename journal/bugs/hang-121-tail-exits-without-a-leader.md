# A tail exited while members answered that they had no leader

- **Found by:** An independent model tester. The fix of [hang-13](hang-13-tail-among-partitioned-followers.md) caused it, and was never released.
- **Symptom:** `quorlog tail` exited after two cut-off followers, before it had tried its healthy configured servers. It also exited about 15 s into a loss of the quorum, which v0.2.0 outlasted.
- **Cause:** Idle pages of a member without a leader no longer renewed the timeout, and each such member takes 5 s to answer `lagging`.
- **Fix:** Every page renews the timeout, as in v0.2.0. So does a handshake with a member of the cluster that has no leader: a restarted one sends no page, and the search now reaches those too.
  The search is unchanged and tries every known server, which is what fixes hang-13.
- **Cost:** A tail does not report a loss of the quorum while a member answers. Each cut-off member ahead of a healthy one delays it by 5 s.
- **Tests:** `TestTailOutlastsItsTimeoutWhileAMemberHasNoLeader`, which replaces the test of the opposite rule, and the cases `tail_exits_beside_healthy_configured_servers` and `tail_exits_during_loss_of_quorum`.
