# A member could not return from a partition while the archive was unreadable

**Found by** an independent model tester.

**Symptom.** A gateway or follower that had missed more than the local window followed no leader until it was restarted.

**Cause.** It asked each voter for the checksum of its last known batch, and the voters retried the archive without a limit.

**Fix.** After 2 s a voter replies that it cannot read the batch. The member then asks the voters for that voter's commit position, and admits it if a majority holds it.
Only voters at the addresses that the member's last leader stated count. The leader's commit then becomes the batch that all others must hold, which excludes a minority of a copy.
A member that has had no leader does not do this, so one seed cannot lead a restarted follower to a copy.

**Cost.** About 2 s, and a frame of wire version 3. A copy at most of the voters' addresses that cannot read the batch is followed, as a new member would follow it.
If most voters have also moved during the partition, the member still needs the archive or a restart.

**Tests.** `TestMemberWithUnreadableAnchorFollowsTheMajorityAndNotAFork`, and the case `gateway_cannot_rejoin_during_archive_outage`.
