# Operators' mistakes in the fault scenarios

## Problem

At v0.1.0 every random fault scenario passed, while one wrongly restored voter made healthy members serve another cluster's events.
The faults were all accidents of machines. None was a wrong command.

## Method

A scenario counts only if it fails on v0.1.0, or guards a rule that already held. One run of each, at 1,000 appends a second:

| Scenario | Result on v0.1.0 |
|---|---|
| `mistake-forked-pair` | A gateway serves the fork's events |
| `mistake-forked-directory`, `mistake-foreign-restore` | A wiped voter beside the foreign one never recovers |
| `mistake-duplicate-*`, `mistake-parallel-replacements` | The intact original never recovers; with three, the cluster stops |
| `mistake-old-host-returns` | The old host retires its replacement |
| `mistake-stale-markers` | Five intact disks form no quorum |
| `mistake-clock-steps` | 7,403 timestamps are a year ahead |
| `mistake-swapped-directories`, `-copied-directories`, `-moved-directories`, `-foreign-directory` | Pass |
| `random`, `random-on-disk` | All of 5 seeds fail |

Two scenarios first passed on v0.1.0. `mistake-foreign-restore` did because a restored directory has its events in the archive, and the voters had none; it now
shares one with the other cluster. `mistake-old-host-returns` required one stable owner of the name, which the wrong machine satisfied.

## Choices

- **The fork runs before the load, at the cluster's own addresses.** At other addresses its incarnations would differ by address alone,
  which is the easy case. Beside the load, it would acknowledge the load's appends.
- **A mistake is a restart with another `--data-dir` or `--runtime-dir`.** Renaming directories does not work where each is a mount point.
- **A mistake counts as a lost disk until the end of its round.** A discarded duplicate may have stored acknowledged events. The original can report
  `ready` until it learns of that, so readiness would allow a third loss and a false alarm. At the end of a round, it must commit a later append.
- **Clock steps patch the vDSO.** Time namespaces do not shift the wall clock, Go ignores `LD_PRELOAD`, seccomp does not see vDSO calls,
  and the binary has no fault switches. The patch is retried if a thread has stopped inside the five replaced bytes.

## What clients wait

`max_ack_gap_ms` hid the stall of one gateway's producers. The generator's own connections could not show it either: they have an attempt timeout of 2 s, alternate
between a home gateway and a random one, and send no pings. Moving all load to the Go client would need a goroutine for each append at 70,000 a second, and would change every earlier
figure. So a tenth of the load moved, with one client for each gateway at least. In one run of `gateway-silent` on a busy machine, the longest gap was 15 ms and the worst wait 5,013 ms.

## CI

CI ran 18 chosen scenarios, and the same 200 seeds each time. It now derives the lists. Its first run of all fuzz targets, at 20,000 inputs each,
found that an archive index with a block count of 0 decoded as one block. Fuzzing is bounded by count, so a busy machine tests no less.

The first run of all scenarios showed that `archive-small-disk-interrupted` and `-gap-closed` depended on timing. In 3 of 6 runs on a busy machine, the lagging voter crossed its gap of 80 MiB
without the archive and without the checkpoint that they interrupt. Tails, followers' caches and the send window can hold 112 MiB together, which is the likely source, so the gap is now that much larger.
