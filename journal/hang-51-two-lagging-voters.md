# Rebooted voters wait for the archive beside two lagging voters

This is open. It remained after the fix of [hang-50](hang-50-lagging-voter-during-archive-outage.md). All voters reboot while two are behind the others' windows, and the archive cannot return the batch at their commit position.

**Cause.** The three current voters cannot compare their log with those two. Three directories of a copy beside two original ones give the same commit positions and the same failed read, and admitting them would replace acknowledged events.

**Fixed: the status.** The current voters called the two a copy, which invites emptying them, and all five asked to start voters that were running. Both sides now name the unreadable batch and both explanations.
From wire version 3, the voter that cannot read it says so in its verdict. That changes only the other's warnings.

**Not tried.** A lagging voter could vouch for a peer whose stored incarnation it recognizes, because a copy gives its voters new ones. That changes a recovery rule, and needs the model and the simulator first.

**Tests.** The case `status_explains_wait_for_archive_beside_lagging_voters` passes. `rebooted_voters_wait_for_archive_beside_two_lagging_voters` is expected to fail.
