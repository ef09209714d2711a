# Restore returns the events of a copy that ran at the original's addresses

This is open. An independent model tester stopped a cluster, and ran a copy of its directories with the same addresses and `--archive`. `restore` returned the copy's events as the original's.

**Why no fix exists.** Compare two sequences. In one, the voters stop, their disks are cloned, and the clones start as a test. In the other, the voters stop, their disks are cloned to replace old hardware, and the clones start as the cluster.
The voters get the same bytes, flags and credentials, and write the same objects. Only the operator's intent differs. The second restore must return every event, and the first must not.
An original directory as `--source` does not help: in the second sequence it is an outdated directory, which `restore` must extend from the archive.

**Considered.** `restore` could ask after every change of the directories' inode numbers or the machine IDs, as it does after a [change of all addresses](loss-11-copy-writes-to-archive.md).
Cloned machines in a separate network, which is how a copy gets equal addresses, keep both. Ordinary replacements of disks and hosts change them.

As soon as the original uploads one batch of its own, the archive has two histories, and `restore` asks.

The case `restore_returns_events_of_copy_with_equal_addresses` is expected to fail.
