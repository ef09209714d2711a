# A restarted follower needed the archive to join

**Found by** an independent model tester. The fix of wrong-5 caused it.

**Symptom.** A follower with an old cache served nothing while the archive and half of its `--join` addresses were down.

**Cause.** Without a majority of the seeds, the voters must prove that they hold the cache's last batch, which only the archive had.
The comparison with a majority of the voters, which replaces an unreadable proof, applied only after the member's first leader.

**Fix.** It also applies to the addresses that the seeds state.

**Cost.** About 2 s. A copy that is the only seed to answer, and cannot read that batch from its own archive, is followed as in wrong-31.

**Tests.** `TestNewMemberWithUnreadableAnchorFollowsTheMajority`, and the case `restarted_follower_cannot_join_during_archive_outage@archive_stays_down`.
