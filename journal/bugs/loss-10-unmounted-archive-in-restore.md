# Restore took an empty mount point for an archive without later events

An independent model tester ran `restore --source` on a host where the archive was not mounted. It exited 0 without 49 of 60 archived events.

**Cause.** The check for an empty store ran only without `--source`.

**Fix.** The store must prove that it is the cluster's archive: by an object of that cluster, by an object of the cluster that the source's checkpoint records last, or, before the first upload,
by the registrations of a majority. One registration is not enough, because a voter writes its own into an unmounted mount point. An explicit `--end-offset` waives the proof, since no end is
then inferred from the store. A checkpoint's record of the archive also counts as evidence that the log reached that object's end.

**Cost.** A restore after the archive is destroyed must omit `--archive`, as the error says. An outdated copy of the archive still passes, because no input shows that later objects exist.

**Tests.** `TestStoreWithoutTheSourcesClusterIsRefused`, and the case `restore_accepts_unmounted_archive`.
