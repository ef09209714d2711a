# Empty voters formed a new log beside an unmounted archive

An independent model tester started five voters before their disks and the archive's directory were mounted. They formed a cluster. When the archive returned, it wrote there without a warning.

**Cause.** An empty mount point passed for an archive without an earlier cluster.

**Fix.** A new archive is empty too, but it is shared. Each empty voter writes `formation/NAME`, and waits until it sees those of a majority. It then lists the clusters again, since the directory may
have been mounted meanwhile. A bucket needs no such proof, because a missing bucket is an error.

Voters that all run on one host, or a single voter, also share an unmounted mount point, and nothing distinguishes it from a new directory. So a cluster repeats the check before its first registration in a store.
If it finds an earlier cluster of its voters, it writes nothing, keeps its segments and warns. It keeps taking appends, because the same state arises when a running cluster is given a shared archive.

**Cost.** A new cluster lists the archive up to three times, and needs a writable directory that all its voters share. Its voters must run this release, or form without `--archive`.

**Tests.** `TestNewClusterNeedsADirectoryThatAMajorityShares`, `TestClusterDoesNotRegisterBesideAnEarlierOneOfItsVoters`, and the case `empty_voters_form_cluster_beside_unmounted_archive`.
