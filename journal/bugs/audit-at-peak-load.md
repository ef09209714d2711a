# Audit at peak load, at the highest rate and in overload

Earlier audits ran far below peak load. This one was made by a reader who wrote none of the code, on a 32-core virtual machine with TLS, tokens and real disks.
It found no loss, duplicate, gap or wrong answer. It found misses of speed, which are bold or listed at the end.

The first runs tested `55ac5038`, and the second ones `97512608`. At both, a deleted topic's name could be created again. Later changes are not covered.

## The promises, and what checked each

| Promise | Checker |
|---|---|
| P1 to P3 | `quorlog bench` for its own appends and each follower's tail; `programs/load` over the Go client, HTTP and Kafka |
| P4 and P5; filters, cursors, Kafka groups, revoked tokens | `programs/load`, with three voters paused for 6 s |
| P6: versions, fenced writers and cursor moves | `programs/conditional_load`, under a quota |
| Dense offsets | A third of the large load went to a dense topic. Every Kafka receipt, every consumed record and the partitions' ends were compared with a native scan. |
| Deletion | One topic was deleted and created every 2.5 s. No append or read that began after a deletion may be answered from the deleted topic. |
| Audit trail | No gap in the sequence, and exactly one entry for each deletion and creation |
| Quota | 90 callers flooded a token with 500 events a second. The busiest 10 s of the log were counted. |
| Reads by topic without a quorum | Follower reads of a topic that never changed |

The program for the last five rows and the driver, a subclass of `random_faults.py` with `REMOTE=1`, were not kept. The two existing checkers were changed to skip other programs' topics and headers.

## Scenarios at peak load

`quorlog-chaos run --peak --secure SCENARIO`. Every run passed its check of the record, with no failed append, false suspicion or false death. "+" is `added_wait_ms`.

| Scenario | Elections | Wait in ms | Target |
|---|---|---|---|
| `leader-pauses-once` | 0 | **+1,196** | +950 |
| `leader-fsync-stalls` | 0 | +7 | |
| `leader-killed` | 1 | **+134** | +100 |
| `history-voter-catch-up`, 3 GB in 39 s | 0 | +332 | |
| The same with `--history-size 10.6GB`, which holds 30 GB of events, in 148 s | 0 | +262 | |
| `zone-vanishes`, twice | 1, 1 | **+3,179, +3,706** | +1,000 |
| `rolling-restart-all`, twice | 1, 1 | **4,075, 2,193** at worst | 500; hang-1620 |

The hypervisor withheld 183 CPU seconds in the first runs of the last two rows, and 12 in the second.

## The checkers beside a large load

The script lasts 64 s. It pauses the leader for 900 ms, kills it, wipes a voter and a follower, kills an eighth of the gateways and pauses another eighth, pauses three voters for 6 s, and wipes the leader.
Each such run had two leader changes, one for each kill of the leader.

| Offered a second; set-up; deadline | Events | Record | Goodput a second |
|---|---|---|---|
| 70,000; 635 members, pinned; 30 s | 4.9 million | All checkers pass | No failure. The p99 was back at its usual 0.5 s, on saturated CPUs, within 11 s of the last fault. |
| 70,000; voters with 256 MiB, so that pauses fill the queue of the [read gate](../decisions/read-gate.md); relays; random pauses, kills, wipes and transfers | 3.8 million | All pass | No failure in 13 leader changes |
| 350,000; 16 gateways; 2 s | 13.8 million | All pass | 150,000 to 330,000. The checkers' scans made this an overload. |
| 200,000; one CPU for each voter; relays; 2 s | 7.1 million | The checkers pass. `bench` found no violation, but its verification was incomplete. | 140,000 before the faults, and 105,000 at the end, while a wiped voter caught up |
| 350,000; only `bench`; 10 s | 18.1 million | Verified | **4.4 million failed**; see below |
| 700,000; only `bench`; 2 s | 17.2 million | Verified | 450,000 before the faults, and again within 15 s of the last. Then 70,000 a second had a p99 of 10 ms. |

The quota's busiest 10 s were at most 117% of it, and 140% in the run with 13 leader changes, each of which permits another second's worth.

Two earlier runs, at 70,000 and 350,000 a second, gave the checkers no CPUs of their own. `programs/load` then reported calls that ended 2 s after their deadline and tails that were far behind, and did not finish.
With its own CPUs, and with only filtered tails, it reported neither. That two things changed leaves the cause unproven. The other checkers passed in both runs.

## What is open

1. **350,000 a second leaves no room for faults on one machine.** After the leader's kill, the p99 stayed at 5 to 12 s to the end, because each fault came before the backlog had drained.
   For 12 s after the outage, only 118,000 to 227,000 appends a second were stored. The rate then returned to 350,000. In overload the same dip lasted 18 s. It resembles hang-160, and was not profiled.
   The hypervisor withheld 91 CPU seconds in those two runs. Two controls on a noisier host (70 and 138 CPU seconds) do not separate the faults from that noise:
   with no fault, 60,000 appends failed in 25 s; with only the outage, 4.4 million did, and the stored rate fell to 110,000 to 186,000 for 15 s before it returned. Both logs were verified.
2. **The loss of a zone costs over 3 s on one machine.** It was not traced.
3. **Reads by topic without a quorum wait up to 1.5 s**, as documented, and all 757 succeeded in five runs. In a sixth, at peak load, 31 of 58 got `no_quorum`.
   There another topic could change until the outage began, and the followers lacked CPU time. The page on topics permits the refusal after such a change. A control at peak load, with no change in the 9 s before the outage and no earlier fault, had no refusal in 88 reads.

Not reached: power cuts, dropped links and trims beside these loads, 30 GB of stored log, and repeats of most rows.
