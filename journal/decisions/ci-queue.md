# CI as one queue of jobs

## Problem

CI took 33 to 41 minutes on 32 cores, in 14 stages that ran in series. Some stages saturated the CPUs, and others mostly waited. It also had holes:
no result of an open bug's case failed it, 16 long cases never ran, scenarios ignored their counts of elections and failed appends, and each run drew new seeds, so a commit could pass locally and fail at the gate.

## Options

| Option | Verdict |
|---|---|
| Run the stages at the same time | Not tried again. [Contended CPUs](test-stress.md) made real-time tests fail. |
| Give computing jobs the idle scheduling class, on all CPUs | Not tried. It keeps every CPU busy, but still shares caches and the host's CPU allowance with the real-time jobs. |
| Give each job CPUs of its own | A case averages under half a core and bursts to several, so this wastes most of the machine or starves the bursts. |
| **Sets of eight CPUs, each running one class of jobs** | Chosen. Bursts average out within a set, and a set changes its class when it is empty. |

The queue is longest first, by the times in `.ci/costs.txt`. Jobs that need a whole set go first, because they could otherwise start only at the end.
Each end-to-end test under the race detector, each planted bug and each case is a job of its own, so one pattern selects a subsystem's checks.

## What failed

- **`wait4` alone cannot measure a case,** because the kernel reaps a PID namespace's processes without charging them to its first one. The harness now reaps them itself.
- **Costs that were recorded on busy CPUs** have long wall times and therefore low mean loads. A run with them packed a real-time set to 90%. Record them on an idle machine.
- **The planted bug for the power cuts** first ran the whole of `random_power_cuts.py`, which took 226 s and 300 CPU seconds to list its violations. It now stops at the first finding, after about 40 s.

## Result

The target was 15 minutes on 32 cores, and it is missed. With the long cases and the new features there are about 990 checks, which use about 30,000 CPU seconds: 16 minutes of all 32 cores even without headroom.
A fresh clone takes 23 minutes on 32 idle cores, against 34 before with fewer checks.

| What stands in the way | Possible remedy |
|---|---|
| The race detector's tests, the cases and the scenarios use most of the CPU time, and need headroom on top | Merge the cases that differ in one parameter; skip the warm-up where no check reads it |
| The 15 exclusive jobs hold every set for the first minutes, and `integration` uses only 3 of its 8 CPUs | Split `integration` by test |
| Each scenario reserves 2.5 CPUs, because its count of elections is now enforced and a starved leader is rightly replaced | Smaller clusters |

The stricter checks found faults at once. Two scenarios did not inject what they claimed on busy CPUs, and a long case that had never run in CI showed that a `Producer`'s appends overtook each other.
Bugs whose cases depend on timing cannot be required to fail, so they got the state `intermittent`.

## Five failures on a slower machine

A run of `20b85085` took 1,947 s on another 32-core machine, against 1,401 s, and five of 989 checks failed. Two were faults of the checks themselves:

- `FuzzDecodeOrigin` expected a version 2 record to encode as itself, although it encodes as version 1. The fuzzer needs a payload of one exact length to see that, and rarely finds it in 20,000 inputs. Such a record is now a seed.
- The planted bug `proposal-is-acknowledged` also committed the leader's control batches. In 5 of 32 runs on two contended CPUs, the test then failed in its set-up, which is no detection. The bug now starts after the set-up, and was detected in 40 of 40 runs.

The reservations assumed the speed of the machine that recorded the costs. On one that is 40% slower, a headroom of 1.6 is 1.14. The runner now multiplies the reservations of real-time jobs by the slowdown that it measures:
the finished jobs' CPU time over their recorded CPU time, and the time that the hypervisor withheld in the last 20 s. Repeating a failed check was not an option, because it would hide real faults.
The output of three failures was lost in the middle of the log, so the runner now repeats the start of each failure at the end.

A profile of four small cases shows where their CPU time goes: 95% is in the members, of which 17% is the first touch of their heaps, and most of the rest is timers and heartbeats of idle clusters. Python takes 4%.

The planted bug `sync-is-reported-for-queued-writes` went undetected in one full run, and in 1 of 12 runs by itself. We believe that its test then continued the fsync call of a write from the cluster's start, and not that of its append.
The test now has four rounds. It detected the bug in 36 of 36 runs, five of them in the second round.

## Why 15 minutes stay out of reach

A run of 1,105 checks took 1,479 s and 27,000 CPU seconds, which is 14 minutes of all 32 cores.

| Checks | CPU seconds |
|---|---|
| Cases | 9,100 |
| Scenarios | 9,000 |
| Go tests, with and without the race detector, and `integration` | 4,700 |
| Planted bugs, seeds, fuzzing, vet and lint | 4,200 |

A profile of `gateway-paused` has 86% of its time in the members, and 56% in system calls. At 1,000 appends a second each append is its own commit, with its own wake-ups on five voters.
Only a lower rate or shorter faults would cut that, and those are the tests' workload. The idle scheduling class for the last row could save at most two minutes, and was not tried.

Merging cases saved lines and no time: nineteen scripts became nine with `VARIANTS`, and every variant still needs a cluster of its own.
