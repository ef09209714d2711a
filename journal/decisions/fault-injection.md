# Injecting faults into an unmodified binary

## Problem

Fault tests must stall and fail fsync, fill disks and cut links silently. The shipped binary has no fault switches,
scenarios run at peak load, and neither users nor CI may have root.

## fsync

| Option | Needs root | Cost while inactive | Drawback |
|---|---|---|---|
| FIFREEZE or blkio throttling on a loop device | yes | a second file system under every write | No way to return EIO |
| FUSE | no | a round trip for every read and write | Changes the I/O path under test |
| ptrace, attached during a fault | no | none | Stops every system call of a leader that should keep committing |
| seccomp user notification | no | a round trip for each fsync | Does not see O_DSYNC writes or io_uring |

Only seccomp was built; the other rows are reasoning. An intercepted fsync on tmpfs took 24, 27 and 29 µs
(`BenchmarkPassedFsync`, on a machine that other jobs kept busy), against the better part of a millisecond for a real
one. If the product ever syncs by other means, the fault would do nothing and its scenarios would pass, so they also
assert that a call was intercepted.

## Full disks

A tmpfs can be mounted without root and shrunk to its current use in one call, and gives true `statfs` and ENOSPC
results. Its fsync is free, which narrows races, so `random-on-disk` exists too.

The first `full-disk` scenario passed without testing much: segments are preallocated, and at 1,000 appends/s
no voter needs a new one. It now appends 64 MiB of large events while two disks are full.

## Reproducible random faults

With one generator for the whole run, any draw that depends on the cluster (the length of a segment, the disks that have
recovered) changes every later fault. Each injection now has its own seed, drawn from the seed of its round.

## Can the scenarios fail?

All scenarios passed on their first run, which proves nothing about the checks. These bugs were planted with `go build -overlay`:

| Planted bug | Scenario | What failed the run |
|---|---|---|
| A voter reports a write as synced before the fsync | `fsync-stall-majority` | P4, in three of three runs, after the change below |
| Two trusted voters suffice for recovery | `wipe-two-pause-third` | P4 and P3, and a follower exited on a checksum chain mismatch |
| A leader read skips the quorum round | `leader-in-minority` | P5, 62 times |
| Damage is never repaired | `corrupt-two` | The corrupt bytes were still on the disk after 60 s |
| A failed fsync panics, in a process that is permitted to exit | `fsync-error` | The crash report in its log |

The unrepaired voter gave no wrong answer to any reader, so only the check of its own files caught that bug.

The first bug was missed at first. Such a voter is wrong only about the first write of a stall, because it then blocks in
the fsync, and every outage started 200 ms late to give SIGSTOP time to act. Now only a pause has that margin, and the
scenario has twenty short stalls.
