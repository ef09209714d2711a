# Cases and scenarios on a slow machine

## Problem

Two runs of CI on a slower machine, whose hypervisor withheld up to 40% of the CPUs, each failed a different handful of about 1,000 checks. Only the last 2 KB of the output were kept, and they held members' logs.
So we looked for the long tail. All cases and scenarios ran oversubscribed, on six CPUs and two to eight times slower than usual. The scenarios also had their whole process tree frozen for up to 0.5 s, about every 5 s.
A temporary probe listed each wait that used over 40% of its timeout, which finds a narrow margin without a failure.

| Round | Failed | Notes |
|---|---|---|
| Small cases, two to eight times slower | 14 of 467 | |
| Large cases | 0 of 27 | |
| `random_faults`, with freezes of up to 1.5 s | 2 of 11, and then 1 of 6 | The last was a warning of a slow gateway, with six such clusters on 11 CPUs. |
| Small scenarios, with freezes | 1 of 117 | |
| Large and exclusive checks, beside other cases | 3 of 16 | Two scenarios with small disks, and the storm. All seven of those scenarios then passed. |
| Half of the small cases again, with freezes, up to 20 times slower | 7 of 240 | One was a [real regression](acknowledged-predecessors.md). Two were kafkajs uploads, which still fail at that speed. |
| The other half after the changes, with freezes, on 11 CPUs | 0 of 239 | |

Two failures of the first round were [traced later](#two-unexplained-failures).

## The three failures of that machine

None left its output, so these causes are those of our reproductions.

| Check | Cause | Change |
|---|---|---|
| `random_faults` | 1 of 11 runs with freezes: a read by time started 650 events early. A leader that resumed from a pause of 13 s had stale readings of the other clocks, so its timestamps were up to 9 s too low. The early start is [documented](../../docs/api.md#times-while-clocks-disagree), and the load's checker was older. | It accepts an early start only at an event that was first seen after that time, and over 2 s after its timestamp. |
| | 1 of 11: an append returned 2 s after its deadline, during a freeze of the load | The load counts only the time in which it ran. |
| | From reading: an outage began 0.2 s after SIGSTOP, and ended when the load read a command | It begins when every thread has stopped, and the command has both times. |
| `voters-on-small-links` | 30,000 appends a second need five CPUs. With about half of them, the backlog grew until appends timed out, in 1 of 2 runs. | The same bytes in larger events: 85 CPU seconds instead of 175, and a worst wait of 2 s instead of over 25 under the same noise |
| `held_appends_exceed_the_memory_limit` | Not reproduced. It required 10,000 appends a second through a window of 1 MiB, which a slow fsync prevents. | It requires the count instead of the rate. |

Our first guess for the last one was that the gateway exceeds its limit when its collector is starved. With freezes, and with five times the share of held appends, its peak stayed at 99 MiB of 128.

## Changes by class

- **Stalled fsync.** Each voter zeroes 64 MB at its start, so a case writes 321 MB before its first append, and the checks stalled each other. No check of those loses unsynced writes of the machine's disk. They now use a tmpfs, which also saves a fifth of the voters' CPU time in a scenario. `test` and `random-on-disk` stay on the disk.
- **Set-up timeouts** are 120 s. A required rate became a wait for that rate or for a count, and a transfer of leadership is repeated until the successor is current.
- **Waits for a client's result** are 120 s where the bug is a wrong result or a permanent stall. kafkajs and librdkafka need many CPU seconds for these uploads.
- **`strace` without `--seccomp-bpf`** stops a voter at every system call. We believe that this is why such voters did not finish their start in 120 s on busy CPUs, in three cases. They have the option now.
- **Split lines.** With `PYTHONUNBUFFERED`, `print` writes each argument by itself, and librdkafka's messages landed between them. Each line is now one write.
- **The storm** needs 45 s of one CPU to drain, and had 60 s of the clock. With a third of the time frozen it failed. It now has 60 s of that CPU.
- **The scenarios with small disks** lost the flag that prevents checkpoints, so a checkpoint of 20 million IDs was due in each run. One voter's warning of an earlier outage lasted over 85 s, probably because it ends only with that work.
- **Cases that may pass or fail** could fail only in their set-up, by a required rate. CI omits those three.

## When an election is needless

A leader that the machine does not run is rightly replaced. Under the noise above, 6 of 117 scenarios had more elections than their target.

| Option | Verdict |
|---|---|
| Repeat a failed scenario | Rejected. It would hide a rare fault. |
| Stop enforcing the count | Rejected. Needless elections would pass on every machine. |
| One thread on each CPU that measures how late it wakes | Chosen. It sees a hypervisor and a freeze, and explained 5 of the 6. On idle CPUs its longest delay was 12 to 80 ms. |
| The sum of the leader's waits for a CPU | Failed. It is 1.8 to 2.7 s in 3 s on idle CPUs too, because each of thousands of wake-ups waits a little. |
| **The mean of those waits** | Added for the sixth, a transfer after round trips of 43 ms. The scheduler prefers the sleeping thread, which saw nothing. The mean is 40 to 80 µs on idle CPUs, and 250 µs on contended ones without an election. The threshold of 300 µs was not tried on that failure. |

On a machine that stalls all the time, the count is therefore not enforced. Failed appends and false deaths always are, and no scenario but `voters-on-small-links` had any.

We reviewed whether the widest excuse, one stall of 180 ms in the last two minutes, can be narrowed. The leader acts only on pauses that total 1 s, each counting at most 600 ms, so beside one pause of a scenario the machine must add 400 ms.
Requiring that sum would enforce more only where the stalls total 180 to 400 ms. It would also expose the elections that the other two rules miss, which we cannot count without the noisy machine. The rule is unchanged.
The simulator's tests have no such excuse: `TestEvidenceOfTheLeadersKernelDecidesTheWait` and those in `slow_leader_test.go` fail on any leader change beyond the expected ones, also in a pause of 900 ms.

## Time

The target of 15 minutes is missed. An idle cluster uses 0.4 CPUs, and one at 2,000 appends a second uses 3, of which `perf` shows a third in wake-ups. One thread for each member halves the first figure, but would no longer
test concurrency. A rate of 300 saves only a fifth, because the voters commit as often as they can. Under contention the same scenarios use a third of the CPU time, so tighter packing would work, but it would make more elections justified.

## Independent review

### Two unexplained failures

Neither run kept its members' logs, so these are the causes of reproductions.

- **A read of a new fork printed nothing.** We forked 52 times on two contended CPUs, with random pauses of up to 1.3 s, and read from every voter during and after each fork. All 657 reads that succeeded had every event.
  One of the 260 that began after `cluster fork` failed, with exit code 1. The command waits only for a majority, that voter had no list of revoked tokens yet, and a new client does not retry this refusal (hang-1740).
  The old case ignored the exit code. It now repeats a failed read, and the first that succeeds must be complete. The page says to wait for `/readyz`.
  The client is unchanged, because `cluster create` builds its advice about `--credentials` on the immediate error.
- **`recover` found no waiting voter.** With 6,000 cursors a status has 2 MB and takes 0.13 s, and the command gives each voter 2 s. Pausing the voter for 3.5 s gives the same message, which is true and safe. The case now repeats each command for 60 s.

### Two observations

- **Timestamps up to 9 s too low, and false clock warnings.** The manual allowed that only with a wrong clock, so it was a bug, [promise-1741](log-time.md#after-a-pause). A pause does not advance the retained readings of other voters, which guards against a jump of the monotonic clock.
  Those readings then outvote the fresh ones. The case `paused_voters_blame_correct_clocks` shows the warnings.
- **A warning that outlasts an archive's outage.** It says that the checkpoint is not updated, which holds until an attempt succeeds, and attempts are up to a minute apart. No page promised otherwise, and one now says so.

### The changed checks against their bugs

Each of these cases still fails on a build that has its bug.

| Build | Cases |
|---|---|
| `781a785` | `consumer_of_many_topics_*`, `producer_of_many_topics_*` (8,839 of the 20,000 acknowledgements in 120 s), `kafka_backlog_outlasts_overload` (581 refusals) |
| `77cab5b0` | `tail_of_small_events_*`, `rebooted_voter_waits_for_a_full_disk`, `fast_path_keeps_a_client_that_does_not_read`, `librdkafka_consumer_of_idle_partition_fails` |
| `0a4ae30d` | `large_kafkajs_send_never_completes_*`, `static_consumer_is_fenced_*` |
| `3dc55e5a` | `read_errors_at_start_*`, `repairs_during_read_errors_*` |
| `6770b13f` | `cursor_names_disable_status_and_recover`, with its repeated commands |
| `1742ff06` | `large_kafkajs_sends_refuse_each_other`, `lost_object_fails_key_tail_with_until` |
| `a2b22ed9`; `d01806d9`; `63ca2c90` | `kafkajs_large_first_send_*`; `compressed_kafkajs_send_*`; `kafka_fleet_with_one_client_id_*` |
| `d676b875`; `e47d22aa` | `kafka_upload_without_acks_loses_records`; the same `*_beside_failed_topic` |

These were judged only by reading, and are as strict as before:

- A required rate that became a wait, as in `held_appends_exceed_the_memory_limit` and `index_rebuild_fills_disk`, gives the same load wherever the old set-up succeeded.
- The cases that need a page cache or a block device mount their own image, and `test` runs the Go tests on the disk. Only `random-on-disk` now runs a scenario with a real fsync.
- The load's early start for `since` admits only what the manual does, and skips no event.
- The Go tests of [the search for flaky tests](test-stress.md), apart from those below. Three tests were deleted together with the behavior that they tested.

### What is weaker

| Check | What can pass now | What still fails |
|---|---|---|
| Counts of elections, and `expectOutcome` | The excuse shows that some CPU was late, and not that the leader was silent for long enough. With the pause timeout halved, `leader-pauses` had three needless elections and **passed** on oversubscribed CPUs, whose longest stall was 97 ms. An excused planned election also admits one further election. | A planted transfer of a healthy leader failed 4 of 4 runs on moderately loaded CPUs, where no excuse held at any time. The halved timeout fails five tests of `detect/failover`, and a halved `minPauseDuration` one of `detect/slowleader`. They use a fake clock. |
| `reconnect_storm_drains` | A recovery of 60 to 240 s with idle gateways | A storm that saturates them |
| `kafka_backlog_outlasts_overload` | A slow drain without refusals | The refusals of hang-742 |
| The three `intermittent` cases | A gateway with 3,000 connections, or a leader with 9,000, that exceeds its memory limit before any fault | Nothing in CI |
| The cases with longer waits | A result that is right but 3 to 9 times later | The table above |
| `TestLeaderPauseCausesNoResendOrRedial` | A resend or a redial that also delays the append beyond 1.15 s | One without that delay |
| `TestRotationOfEveryKeyUnderLoadFailsNoAppend` | A rotation that causes retried refusals with `overloaded` or `predecessor_missing` | Any other refusal, and any failed append |
| `TestAppendsLeaveALateServer` | A threshold of up to 4 s in a real connection | The threshold itself, with a fake clock |

We tightened none of them. Each stricter rule that we considered needs a threshold on the machine's delays or speed, which is what failed before.

`voters-on-small-links` lost nothing, but guards little. With forwarding disabled it passes at both the new and the old rate, although appends wait for over 20 s.
The simulator's `TestLinksOfThreeCopiesHoldTheLoadThroughFaultsOfOtherVoters` fails.
