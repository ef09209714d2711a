# Independent audits

A model that had written none of the code listed the documented promises, wrote its own client and checker, and ran them on separate virtual machines.

## Commit `bd69850`, 19 machines

| Run | Minutes | Acknowledged appends | Page reads | Faults |
|---|---|---|---|---|
| Power loss | 4 | 1.97 million | 202,000 | All five voters at once, 22 times; 18 with the freshness markers lost |
| Random | 5 | 1.47 million | 427,000 | 16 partitions, 13 rollbacks, 4 wipes, 7 pauses, 6 power losses, 5 kills, 2 wiped followers |
| Operator procedures | 9 | 2.14 million | 844,000 | 2 takeovers, `recover`, three lost disks, 4 corrupt and 4 full disks |

No promise was violated, and the checker caught seven doctored records. It found these faults, all of which lay in code that the simulator does not run:

| Finding | Fix |
|---|---|
| Each retried append read a whole batch, which overloaded the leader after an outage | A cache of batch directories; see `request-id-index.md` |
| A replaced voter that still ran kept its name in gossip. When its replacement led, no member could find the leader. | A retired voter leaves gossip; scenario `takeover-of-running-voter` |
| `status` omitted a voter that gossip had never seen | Voters report the voter set |
| `recover` told the operator to start voters that were running | It omits voters that are themselves waiting |
| A wiped follower exited on a full disk | It serves without a cache |
| `verify` did not check the request ID index | It does |
| The docs lacked the replacement procedure, and misdescribed `after` on a conflicting line | Rewritten |

With three disks lost there is still no way to continue from the other two. That is deliberate: the log could be shorter than what was acknowledged.

## Repeats

| Commit | Simulator seeds | Random faults with 10 and with 635 members | Independent checker |
|---|---|---|---|
| `18f3fef` | 2 of 100,000 failed; see `simulator.md` | 90 and 35 minutes; 1 of 42 runs failed | 4.0 million appends, no violation |
| `5efe097` | 100,000 passed | 144 and 48 minutes; 4 of 64 runs failed | 2.3 million appends, no violation |
| `4e35c18` | 100,000 passed | Those four seeds passed | 8 more power losses, no violation |

Each of the first two repeated the 22 power losses and the schedule in which events commit on exactly three voters.

| Finding | Fix |
|---|---|
| A wiped voter that started on a full disk exited | It waits; scenario `wipe-on-full-disk` |
| After power losses, benchmarks got no acknowledgement for a minute | Gateways bound their queue by delay; see `uplink.md` |
| At twice the rate that happened again, while other clients progressed | The load generator resent up to 4,096 appends into each new socket, where they timed out again. It now reopens its window gradually. |
| The fix for seed 92560 let one stale disk resume a cluster whose five disks had been wiped | A provisional cluster ID counts as a loss when any voter has a batch. A first version, in which each voter judged only itself, failed under partial connectivity. |
| Four runs reported commits without a majority | The check was wrong. It kept one outage open while the disabled voters changed, but disks that sync in turn commit rightly. |

A second model reviewed the corrected check against the four fault timelines, and confirmed that it fails a build that commits on two disks.
A client that floods its own connection, as the load generator did, can still starve itself.

## The archive, security, Kafka and the faster paths

A model that had written none of it read retention, checkpoints, restore, the sequencer, the request ID index, relays, the replicated state, the Kafka API, the HTTP fast path,
TLS and tokens. This was a reading with targeted tests, with no independent checker. It found no schedule that loses, repeats or reorders an acknowledged append.

| Finding | Fix |
|---|---|
| A restarted follower or gateway that reached no voter showed its status, members and metrics to a revoked token. Kafka's Metadata and FindCoordinator ignored the authorization's result. | Every token is refused until a list arrives, and the log names the cause |
| A voter could send an empty list of revocations before it had read its file | It reads the file first |
| A gateway with 100 appends a second refused some as `overloaded` while handshakes or other processes took its CPU | See below |
| The fast path answered 400 to the request after a POST body that was followed by CRLF. net/http skips those bytes. | It skips them too |
| A voter whose storage took over 3 s to stop before a checkpoint's installation would find its own lock, and exit (derived) | It waits for the lock |
| Only an append advanced the durable request ID index, which bounds retention. Cursor writes alone could thus fill a disk, which then refuses the append that would free it (derived). | The manifest also advances over batches without request IDs |

Still open, and derived from the code:

- Until a quorum confirms its list, a member checks status and admin requests against any voter's list. That of a wiped voter is empty.
- Kafka's leader epoch is a hash of a restored cluster's ID, so a second restore can lower it. A client that ignores older epochs then needs a restart.

### Two tests that had been loosened

The revocation test again fails if a revoked token ever gets a status. It now also restarts a gateway with no voter running.

The rotation test had been made serial, with 4 producers, after it saw refusals. We ran its first form under the race detector on two cores, beside three other clusters, and printed each refusal.
We had expected `no_quorum` after the old CA's connections closed. There was none. All native refusals came from the shedding of late appends, which cannot shorten a delay that appends do not cause.

| A saturated member refuses | Runs with a refusal |
|---|---|
| Every append that is 100 ms late | 4 of 4, with over 1,000 each |
| Those beyond 500 a second, those past half their timeout, and those of a flooded connection | 1 of 4 |
| The same, but past their whole timeout | 1 of 14; we did not record which rule applied |
| **Those beyond 500 a second, and those past their timeout** | 0 of 10 |

The old assertion also hid 25 responses with status 401 in each run: the HTTP load kept its old token on open connections. The test now restarts that load with the new token, and permits no refused attempt.

### Other changed tests

| Change | Judgment |
|---|---|
| `p99_ratio` uses paired windows | The limit is the same, and a missing figure fails. Five kills are pooled, so one bad round weighs a fifth as much, and later controls follow a restart. Compare `control_p99_ms` with that of `no-fault`. |
| Starvation stops a gateway for 2.7 s instead of 450 ms; detection takes the worst round; a link's cap counts all that it receives | Stricter |
| Pauses and stalls select the current leader | The same, since no election is permitted |
| Readers share a cache of digests | As strict: its key is a 128-bit hash of the bytes that each reader received, with the range |
| `TestIdleMemberDetectsAPartition` waits 1.6 s after the detection instead of 1 s | As strict: detection takes 1.5 s instead of 2.45 s, so the refusal is due sooner after the partition |
| The simulator's `verifyStorage` starts at the voter's own base | It would have accepted a lost prefix. It now requires that the archive covers that base. |

## The same features on nine machines

Another model recorded native, HTTP and Kafka clients of five voters, two followers and eight gateways, with TLS, `--relay always`, an S3 archive and
a 4 MiB local window. They used `after` chains, resends and conflicts of archived IDs, old and new reads, filters, cursors and a revoked token.

| Run | Acknowledged appends and Kafka records | Faults |
|---|---|---|
| Random, 4 minutes | 1.00 million | 11 power losses, 4 of them on all voters; 14 wipes, 9 of them interrupted in the checkpoint copy; 4 partitions; 5 archive outages; paused and killed leaders and relays; wiped followers |
| Scripted, 6 minutes | 1.52 million | Commits on three voters, of which two were then wiped with the archive down; 2 power losses in a copy; 2 rollbacks; a takeover; 10 s without a majority; a killed archive |
| Restore | 6.26 million events | All members killed under load, 3 s into an archive outage |

No promise was violated, and the checker caught eleven doctored records. Each gap of over 2.2 s between acknowledgements coincided with faults on at least three voters.
The restored log had the source's events, cursors and revocation. Of 2,316 resent appends, the archived ones were duplicates at their offsets, and the others were stored anew.
These machines keep direct writes through a power loss, so only the memory file system's tests can show a missing `fdatasync` of a segment.
Kafka groups, reads by time, and full or corrupt disks were not covered.

| Finding | Fix |
|---|---|
| When a store lost its two newest objects, uploads stopped until the local window had passed them (found by reading) | Voters write up to 15 again at once. With more, the record lacks their boundaries, and uploads still stop. |
| The starvation scenario had been eased after a failure that three defects in gossip can cause | See `gossip-verdicts.md` |
| A voter that had just been wiped showed its status to the revoked token, in 1 of 49,000 attempts | None; this is the open limit above |
| franz-go failed 401 records when a gateway was killed just after it accepted a connection | None; `kgo.AlwaysRetryEOF` is meant for that |

| Changed test | Judgment |
|---|---|
| The page cache test counts direct reads | As strict, and it checks all ten segments |
| `isReadOnly` includes enabling direct I/O | As strict: that changes no byte, and direct writes stay unsynced in the model |
| The write budget | Stricter: it checks both capacities, one of them to two bytes |
| Absent request IDs lie below the runs' bounds | Necessary, because the bounds would reject the old ones before any filter |
| Revocation, rotation, and the cursor in the test of two restores | As strict or stricter. `Result.Err` and the count of refusals imply the rotation test's former assertion. |

## Repeat at `c9f2576`

A further model repeated that audit after the fixes, with the same setup and checker and new schedules. It added reads by time through all three APIs, and four Kafka groups
whose consumers kept leaving and stalling. A group's offset must never decrease, and must be one that a consumer sent.

| Run | Acknowledged appends and Kafka records | Faults |
|---|---|---|
| Random, 4 minutes of faults | 1.52 million | 8 power losses, 9 wipes, 6 partitions, 3 archive outages, 18 `transfer-leader` commands, paused leaders and gateways; all five disks full, 6 times; flipped bits in a voter's files, 4 times, and in a follower's, 3 times |
| Scripted, 3 minutes | 0.62 million | Commits on three voters, of which two were then wiped and the third rebooted on a full disk; a power loss with all disks full; 3 deleted objects; 9 s without a majority; a rollback; a takeover; 46 `transfer-leader` commands |
| Transfers, 85 s | 0.29 million | 145 `transfer-leader --to` commands from two concurrent loops, with a partition, a power loss on all voters, and a destroyed and replaced machine |
| Restore | 6.43 million events | All members killed under load, 3 s into an archive outage; 2,326 appends resent afterwards |

No promise was violated, nor were those rules in 49,000 reads by time, 12,100 group commits and 765 resumptions. The checker caught 13 doctored records.
Voters wrote the deleted objects again within 2 s. Credential rotation was not covered.

| Finding | Fix |
|---|---|
| A voter that had just been wiped again showed its status to the revoked token, in 2 of 42,000 attempts | None; this is the open limit above |
| A pause restarts suspicions, but not the verification of another member's verdict. With 8 packets a read, a resumed member can list a false verdict until it reads the refutation in its backlog (derived). | None, since only that member's listing is affected. The comment on `Advance` claimed more, and is corrected. |

## Peak load on 18 machines, at `6c8c920`

A further model ran 635 members with TLS and an S3 archive for 19 minutes: five 8-core voters, and eight hosts with 75 gateways and up to four followers each.
The local window was 512 MiB, and the index had 128 MiB of memory.

The earlier checker loaded the whole log, and `quorlog bench` reads it all back on each host, so neither suits a long run at this rate. Instead, 8,000 Go clients sent
67,200 appends a second, and each host compared their receipts with its follower's tail as they arrived. The earlier recorder added about 4,400 a second through the three
protocols, in rounds of two minutes. Its digests had omitted headers, and keys except through Kafka, and it did not require each kind of request to have succeeded at all; both are corrected.
All readers' digests of each 131,072 events were compared.

| Fault | Gap between acknowledgements |
|---|---|
| Two rotations of the CA, gossip key and token key, each followed by a renewal. The second overlapped a wiped voter and a host's power loss. | Under 0.8 s |
| A paused leader, twice | 1.1 s |
| The leader's machine and another voter's destroyed, then replaced | 1.1 s, two minutes after a partition that raises the allowance |
| Power loss on four voters; on all five, one of them wiped | 1.9 s; 4.0 s, restarts included |
| No majority for 12 s | 12.2 s |
| A minority partition, a one-way partition, a paused voter, a paused archive, wiped voters, power loss on two hosts, and paused, stopped and wiped gateways and followers | Under 0.8 s |

No promise was violated in 83 million events and 8.4 million recorded operations, and the checkers caught 27 doctored records. None of the 74.6 million bulk appends
failed within its 60 s; 0.74 million more were not sent, because 3 s of load were pending. After each rotation every running member refused the old token. A restore took
138 s and ended at the log's end, and the 8% of it that we read was identical. The last four minutes had the following fix on up to four voters.

### Replaced voters that never recovered

The first replacement copied the whole request ID index twice. We then left 600 MiB free on the other voters, and both replacements repeated the copy for the five
minutes until we intervened. One more failure would have stopped the cluster.

| Cause | Fix | Effect |
|---|---|---|
| Retention selected a segment, verified its object, and removed it although a hold had arrived meanwhile (derived from the logs). The uploader, whose verification is slow, is also the first choice of source. | It selects again before each removal | Shown by a unit test only |
| A source with little space drops holds. The voter installed the obsolete checkpoint, and began again with nothing. | It asks for the source's base first, and continues with a newer checkpoint | Second passes of 263 and 46 MB, instead of 1,400 and 1,600 |
| One chunk of 256 KiB was in flight | Up to four, while commits are not slow | 50, 50 and 82 MB/s, from 18 to 32 |

With the same lack of space, three recoveries then took 21, 42 and 56 s, the last through a partition. We did not measure what the faster copy costs in latency.

### Still open

- After their host was paused or cut off for 7 s, followers' tailing readers fell further behind, to 10 to 15 s, and recovered up to 17 s later. We suspect that they read the gap at the priority of a replay.
- A voter that was away needs room for two indexes. It reports a full disk, and the manual now says so.
- Voters that had 600 MiB free reported a full disk for 1 to 3 s during a copy.
- 45 HTTP answers took over 5.6 s, against a limit of 5 s. Ten fell in minutes with no pause or partition, while the replacements kept reopening. The next section has the cause.

| Members that never restarted | Resident MiB, minute 5 to 17 | Goroutines | File descriptors |
|---|---|---|---|
| A voter | 852 to 990, level from minute 10 | 1,124 to 1,086 | 752 to 727 |
| The median of 20 followers | 638 to 643 | 64 to 65 | 53 to 56 |
| The median of 414 gateways | 26 to 28 | 49 to 49 | 42 to 42 |

Once the load ended, the gateways that we inspected had as many goroutines as at their start, and at most one more descriptor.

## An hour at peak load, from `409fb69` to `ed79396`

A further model repeated that audit as the [soak](../measurements/soak.md#an-hour-on-18-machines), with the same machines, load and checkers.

It first explained the ten late answers. Each followed a restart in which a voter had waited 0.75 to 1.6 s for its list of revoked tokens, and the 5 s had begun only after that wait.
HTTP and native requests now count it. Kafka requests do not, nor do requests that are queued behind a held one on the same connection.

Other fixes landed during the run, and each member took the newest build when it next restarted. One voter ran `409fb69` until minute 61, and one host's 79 members ran it throughout.

| From minute | Build | Change |
|---|---|---|
| 0 | `409fb69` | |
| 11 | `451c4fc` | A voter's cluster ID; stale sparse indexes |
| 25 | `2332689` | Duplicate cache segments; Kafka resets |
| 34 | `2b2f1b8` | Kafka's close paths |
| 55 | `ed79396` | The choice of a checkpoint's source, below |

| Fault | Count in 66 minutes |
|---|---|
| Power loss | 21 on one voter, 12 on four, 20 on a host of gateways and followers, and finally one on all five voters at `ed79396` |
| A voter's machine destroyed and replaced | 4, one of them an unplanned loss of the leader's |
| Partitions | 16 of a minority, 20 one-way, 2 with no majority |
| Pauses | 24 of voters, 22 of gateways and followers, 14 of the archive |
| Killed or stopped | 18 voters, and 8 groups of gateways and followers |
| Wiped | 13 voters, and 5 such groups |
| Operator procedures | 7 leadership transfers, 2 rotations of all keys |

No promise from P1 to P5 was violated in 271 million events and 27 million recorded operations, and the checker caught 72 doctored records. No member crashed, the revoked token
was never served, and `verify` found all five directories intact. Of the bulk appends, 244 million were acknowledged, and 18.7 million were not sent because 3 s of load were pending.
604,800 failed in the partition and the stall below, and 176 on new clients that had never reached a server.

Two rounds of the recorder failed their first check, both through our own errors:

| Round | Report | Cause | Second check |
|---|---|---|---|
| 26 | Successes without a majority | A delayed command of ours healed the partition 1.3 s before the end of the marked interval. The first success followed that heal and an election. | Passed, with the interval ended before the heal |
| 27 | The checker crashed | The round lay within the stall below, and had no file of events | Passed, with an empty file |

### No commits for 220 s

In minute 50 we replaced a fault schedule before its last heal, so two voters stayed partitioned for 99 s and fell behind the others' local window. Each then needed
a checkpoint of 4.4 GB beside its old index, had 3.7 GB free, and reported a full disk, as the manual says. Half a minute later the schedule destroyed a third voter, and commits stopped.

Its replacement should have ended the stall. But it took the first voter that had removed any batch as its source, which was one of the lagging two. It installed that obsolete checkpoint,
and then needed room for two indexes itself. A source's checkpoint must now be continued by the other voters' disks. We wiped two voters onto that build while the lagging one still ran;
both chose a current source, and commits resumed 43 s later. Nothing acknowledged was lost.

### Still open

- A voter that lacks room for two indexes repeats its copy until an operator wipes it or enlarges its disk. Meanwhile its holds keep the others' segments, and their free space fell from 3.1 to 0.9 GB.
- **The last two replaced voters never recovered,** so the run ended on three. Each installed a checkpoint, fell behind again, and lacked room for a second one. The sources then had a 5 GB index on 8.4 GB,
  far less room than the manual asks for. We derive that their holds were at the limit, so that they removed segments as fast as the log grew, and a checkpoint at their base expired during its installation.
  A copy that reused the installed index's files would need neither the time nor the room.
- The choice of source considers only the voters that answer within 1 s. A change of source discards the progress of a copy.
- For the first two minutes of the stall the leader reported a quorum, since the lagging voters answered it. Appends got `overloaded` or an unknown outcome, instead of `no_quorum`.
- Beyond 170 million request IDs, six failovers were followed by 6 to 42 s of reduced throughput, down to 16,000 appends a second. The index had an eighth of its default memory, which left under 3 bits of filter for each ID,
  so we suspect a new leader's disk reads. That is unproven: a leadership transfer did not reproduce it, and voters lost up to 17% of their CPU to steal. Voters that restarted after minute 55 had the default. Later failovers cost at most 8 s beyond their fault.
- After their host was paused or cut off for 7 s, tailing readers' lag peaked at 8.5 to 13 s, from 10 to 15 s before. The hosts' CPUs were up to 94% busy, and [a saturated CPU reproduces it](../decisions/reader-convergence.md#a-host-without-spare-cpu).
- Eight appends were answered after 5.7 to 5.9 s by gateways that were not paused or cut off. Their hosts were working off a backlog of retries, so we suspect a lack of CPU.

This run did not cover restores, corrupt or rolled-back disks, takeovers at a new address, or compromised members. Input limits got one probe each: the sizes of an event and a request ID, and the events of an append.
These machines keep direct writes through a power loss.

## Repeat after the recovery fixes, at `94c09f8`

The earlier harness was lost, so a further model wrote its own recorder and checker. They caught all 49 doctored records. It ran 635 members with TLS, tokens, an S3 archive
and a 256 MiB local window for 11 minutes on 15 machines: five 6-core voters, eight 8-core hosts, the store and the recorder. The log began with 24 million empty events, to enlarge the index.

- 8,800 Go clients offered 68,600 appends a second, and each host matched their receipts with a follower's tail.
- The recorder added about 1,500 through the three protocols, with duplicates, conflicts, racing attempts and `after`. It also recorded leader, follower, filtered and timed reads,
  tails, lookups, cursors, a Kafka group, a revoked token and one without the scope.
- Digests of each 65,536 events were compared between a live copy, the tails of all 30 followers, and a final replay through the voters.

**No promise was violated** in 65 million events and 1.48 million recorded operations. No member crashed, and `verify` found all five directories intact.

| Fault | Gap between acknowledgements |
|---|---|
| Power loss on the leader; on four voters; on all five, with their markers lost | Under 0.5 s; 4.1 s; 2.0 s, restarts included |
| A paused leader; a leader that cannot send | 1.1 s each |
| No majority for 12 s, twice | 12.1 s each |
| The stall's schedule, below | 6.5 s |
| The leader's machine and another voter's destroyed | Under 0.5 s |
| The leader in a minority, a paused archive, a wiped follower, and a host that was paused, cut off or lost power | Under 0.5 s |

### Successes without a majority

Round 26 above cannot be checked again, because its record is lost. We repeated its schedule, a partition with no majority and then a heal, twice. This time a process beside each voter
sent datagrams to the others every 20 ms, and an interval counted only where none crossed enough links within 100 ms. Clocks were corrected from the same datagrams, by at most 33 ms.

That gave four intervals: 11.8 s in each partition, and 2.7 and 1.2 s in the power losses. No new append, leader read or cursor operation both began and succeeded within one.
The second partition ran 2.9 s behind its schedule, so planned times would have reported a false violation. That supports the explanation of round 26, and does not prove it.

### The stall's schedule

The index took 700 MiB, and we left 640 MiB free on two voters and 800 on the others. We cut those two off for 105 and 50 s, which put both behind every other voter's window.
As they returned, we cut off and destroyed a third. After 3 s the leader reported no quorum and named all three causes, and appends got `no_quorum`.

| Voter | Route | Time until ready |
|---|---|---|
| Away for 50 s; for 105 s | Replay | 7 s; 16 s |
| The third's replacement | A checkpoint of 0.9 GB, then a replay | 32 s |
| Two later replacements, one with a power loss during its copy | The same, with 1.2 and 1.3 GB | 44 s; 24 s |

A replacement had space for 1.3 indexes, the window and 320 MiB. None copied the index twice. One reported a full disk for under a second.

### The earlier findings

| Finding | State |
|---|---|
| Lagging and replaced voters never recovered, and their holds filled the sources | Closed; see [lagging-voters.md](../decisions/lagging-voters.md) |
| No `no_quorum` during such a stall | Closed |
| A change of source discards a copy | Still so, but the voter first waits for its source. Not run on these machines. |
| Slow failovers beyond 170 million request IDs | Not covered: the index had 65 million, and its default memory |
| Tail lag after a host's pause | Open. After a pause of 7 s it rose to 10.1 s, and was gone 7 s after the resume. With a backlog of retries, readers lagged by up to 31 s. Hosts were 69 to 91% busy on average. |
| Answers after over 5.6 s from gateways that were not paused | Open: 3 cases |

### What fell short

- **The run averaged 61,700 appends a second,** and 70,200 before the first pause. 5.2 million bulk appends were not sent because 3 s of load were pending, half of them on one saturated host.
- The tail that matched receipts shared a lock with all of its host's appends. On three hosts it lagged by 53, 116 and 451 s, unlike the other tails in the same process, so we suspect that lock.
  1.75 million of the 39.7 million bulk receipts were thus never matched. Their events were checked only for repeats and by the digests.
- We started the last faults 140 s late, and the growing index used up the space that we had left. Appends got `storage_full` in three short periods, and 49,595 bulk appends failed in the whole run.
- Not covered: credential rotation, takeovers at a new address, attestations, corruption, input limits and uploads of several lines. These machines keep direct writes through a power loss.

### A smaller repeat at `882f08a`

One more fix to the catch-up followed, and neither lagging voter had needed to delete its index. We ran 25 members on nine small machines for 3.5 minutes, at 24,600 appends a second.
Two voters were cut off for 100 s, and returned as a third was cut off. Both deleted their indexes and copied a checkpoint of 0.2 GB, one of them through a power loss.
Commits resumed after 11.7 s, and each of the two later led. A wiped voter, 10 s without a majority and a power loss on all five followed.

No promise was violated in 11.9 million events and 248,000 operations. The matching tail now took its lock once for each page, and all 4.7 million bulk receipts matched. Two findings are open:

- Between the end of its copy and its reopening, a voter took about 6 s, which was half of that stall. We suspect that it waits for clients' requests to reach their 5 s timeout.
- Readers' lag then kept rising, to 17 s, and was gone 26 s after commits had resumed. The hosts were over 90% busy at the end of the run.

### One machine, and the changes

Ten runs from `5f36fae` to `882f08a` had 38 rounds of random faults on disks with 24 to 94 MiB above the reserve: 254 kills, 74 pauses, 35 wipes and 8 rollbacks. No promise was violated in 929,000 operations,
and all five voters became ready after each round. Four runs ended with a restore, whose events were identical as far as the archive reached. In one, a 2 MiB window left the archive about 25 s behind,
and the disks filled. That machine was overloaded, so we report no timings from it.

We read each change from `7bac4ba` to `18638e8`, and found no schedule that violates P1 to P5.

| Finding | Fix |
|---|---|
| A voter that had caught up continued a needless copy until no byte was free, and kept the staged files while another voter was down | It deletes its index first, and also plans for a staged copy when it is current |
| A voter that caught up after deleting its index would rebuild it from the whole archive (derived, before that change landed) | A copy that has begun continues |

| Changed test | Judgment |
|---|---|
| The restart test retries no refusal | Stricter |
| The saturation test queues 2,048 appends instead of 1,000 | It follows the new threshold, which two new tests cover |
| The tests of holds are removed | So are holds. The cases of source selection moved to the planner's test. |
| The index may keep 128 files open in the descriptor test | It follows the new pool, and still requires none after they are closed |
| The gap of `archive-small-disk-briefly-lagging` | It had been shrunk before it landed, after failures that a real fault caused. We missed that; another model found it, and `18638e8` enlarges the gap. |

## Before the first release, at `952ea54` and `feab71f`

A further model wrote a new recorder and checker, which caught all 59 doctored records. Both runs had TLS, tokens, an S3 archive and the three protocols. To the previous requests it added
uploads of several lines, some invalid, and requests at and just beyond each size limit of an append. Every receipt and read was matched with a live copy of the log, and that with a final replay
through the voters. Intervals without a majority again came from datagrams between the voters' hosts.

| | One machine, `952ea54` | Nine machines with 23 cores, `feab71f` |
|---|---|---|
| Members; bulk appends a second; duration | 635; 69,000; 280 s | 111; 10,000; 465 s |
| Events; matched bulk receipts; other records | 13.7 million; 13.1 million; 525,000 | 5.2 million; 4.5 million; 578,000 |
| Bulk appends that failed; not sent because 3 s of load were pending | 346,000; 5.4 million | 0; 117,000 |
| Gap when two lagging voters return as a third fails | 2.5 s, by checkpoints of 115 MB | 2.2 s, by a replay |
| Faults of that run alone | Three wipes, a rollback, all voters killed with their markers lost, a paused archive | Power loss on the leader and twice on all five; two voters destroyed and replaced |

Both also had paused leaders, a paused and a killed host, minority and one-way partitions, 10 s without a majority, flipped bits in a voter's files, and a rotation of all keys.
**No promise from P1 to P5 was violated.** No member crashed, and `verify` found all directories intact.

### Go clients starve their own process after an outage

The 635 members held 68,600 appends a second until the 10 s without a majority. For the remaining 90 s they averaged 13,800, so the rotation, corruption, rollback and last restarts did not run at peak load.
Each load process had 1,500 `Client` values and two threads. For most of that time the gateways answered HTTP in 5 to 15 ms.

`feab71f` spaces each client's handshakes, and **does not close this.** With 1,500 clients on one CPU that was half busy before the same outage, 17,297, 9,711 and 2,534 appends failed
before that commit, and 3,085, 0 and 8,686 after it. In a further run, dialing took 86% of the new client's CPU samples after the heal. A limit on a process's concurrent handshakes is untried.
On the nine machines, 1,000 clients with two threads recovered within 6 s.

| Earlier finding | State |
|---|---|
| 6 s between a checkpoint's copy and the reopening | Closed: 5.3 s at `52a474c`, and now under 0.6 s |
| A wiped voter shows its status to a revoked token | Closed but for the documented reduced status, which an isolated one gave 53 times. At `52a474c` it gave 112 full answers. Nothing else was served in 115,000 attempts. |
| Answers after over 5.6 s from running gateways | Open, and attributed to their CPUs. With 635 members, 27 came 5.6 to 7.7 s after the request was written. Those CPUs were 90 to 100% busy, a sampled gateway's threads spent at least 5.5 s in the run queue, and the recorder's own delay was under 0.1 s. The nine machines had none. |
| Tail lag after a host's pause | Open without spare CPU. On the nine machines, a pause of 7 s gave 7.7 s, gone within 3 s. On the saturated machine, lag reached 23 s before that pause and 33 s after it. |
| Slow failovers beyond 170 million request IDs; a change of a copy's source | Not covered |

Also not covered: restores, full disks, and 635 members on separate machines. A takeover at a new address and an attestation passed only with 17 members, at `8c05549`.
The nine machines keep direct writes through a power loss.

Our own errors: a rehearsal starved its load processes of CPU, another was cut short by our timeout, one doctored record did not trigger its expected rule until we changed that record, and a first comparison
of the clients saturated them before the outage. Four requests that the checker listed as late had gone to voters that then lost power.

We read each change from `52a474c` to `feab71f`, and found no schedule that violates P1 to P5. A voter reported that it was ready while it rebuilt its index, which `d1828a2` fixes.

| Changed test | Judgment |
|---|---|
| The heap tests count only this module's allocations | As strict: we disabled 12 trims in turn, and both versions catch the same five. Neither catches that of the reply buffers. |
| The rotation test repeated a status request after a timeout | Weaker, and reverted |
| The catch-up test clears backoffs; the stopped clock test waits for an earlier saturation to expire; the uplink tests cut only an open connection | As strict: no assertion changed |

### After the limit on hedges

That harness ran again for 80 s with 635 members on one machine, after the [client's last fix](../decisions/client-failover.md#handshakes-after-an-outage), through 10 s without a majority and kills.
No promise was violated in 4.6 million events, and no bulk append failed. The load was back above 69,000 a second within 4 s of the heal. The checker listed 106 late answers, the longest after 6.1 s.
Another 583,000 appends were not sent because 3 s of load were pending, and tail lag reached 13 s. A further model judged the changed client tests and the test of stalled clients to be as strict.

## Operators' mistakes, up to `f8486a2`

A further model wrote a new recorder and checker. Each cluster had five voters, a follower and two gateways on one overloaded machine, either plain or with TLS and an archive in a directory.
HTTP, the Go client, a producer and the CLI sent about 2,500 appends a second, and read pages, tails and a cursor. Some appends were resent, or repeated with other bytes.
After each fault or mistake was undone, every member had to be ready within 45 s with no further disk wiped. A cluster ended with a kill of all members under load, and a restore from two survivors.

- **Faults:** kills, pauses, partitions, reboots, wipes and rollbacks, singly and overlapping; a DNS outage; clock steps on two voters; a revocation beside paused and isolated members.
- **Mistakes:** copied, swapped, moved, foreign and forked directories; stale markers; duplicate names; three replacements at once; an old host that returns; a running copy, also at
  the original's addresses, in the clients' server lists, and on the same archive.

Thirty clusters acknowledged 2.5 million appends, and served 53 million events and 144,000 leader reads. The Go clients sent 7,500 hedges. On v0.1.0 the harness reported the wrong timestamps and the outage that a fork causes;
we doctored no records. The faults alone violated no promise, and neither did the mistakes of the first schedule. All three defects appeared once we varied the order in which a copy's processes start and stop.

| Finding | Cause |
|---|---|
| If a copy's last voter starts over 2 s after the others, those forward appends to the **original**, also after the copy has a leader. One run stored 20,000 events there. | Until it fences, a voter's incarnations hold the original's addresses, and it suggests those to its uplink. |
| A Go client that reaches a copy during that copy's election appends to it from then on. In one run, 2,439 acknowledged appends were missing from the original. | The client skips its history check for a server without a leader, and does not repeat it. |
| An empty voter that starts beside a fork's directory, before the other three have rebooted, stops the cluster even after the fork is gone. Only a second wipe helped. | Not traced. The state survives restarts, so we suspect that it stores the fork's incarnations. |
| A voter that resumes from a pause briefly logs that its correct clock is ahead. | Not traced |

In one run three paused members died before they were resumed, with nothing in their logs. We suspect a signal from outside; seven repeats did not show it.
Not covered: Kafka, S3, relays, uploads of several lines, full or corrupt disks, and power loss.

We read every removed or changed line of the tests and scenarios from `f52c558` to `f8486a2`.

| Changed test | Judgment |
|---|---|
| `FuzzDecodeLines` | Weaker: its reference no longer decoded the events' fields. Restored. |
| The failover monitor's tests cut links for 90 ms instead of 250, and model a delayed acknowledgement by the round trip instead of 200 ms | They tolerate less, as the allowance of 150 ms intends. A new test covers jitter. |
| `leader-pauses`, `leader-successor-pauses` and `TestToleratedPausesCauseNoElection` | As strict for the new rule: exact counts, and the outcome must be a transfer. `leader-pauses-once` covers a single pause. |
| The failover and membership scenarios take their load from Go clients | The limits are the same. Native connections, which the rules about refusals need, now send at most 1,000 appends a second there. |
| The tail's cursor, the cursor's `PUT`, the upload's order, stalled clients, and the follower's foreign cache | As strict or stricter, with exact expectations of the new behaviour |
| The local appender's refusals | As strict: the cases moved to the forwarder's tests |
| The feed's parent selection, phi's detector and the queue of archive lookups | Replaced with their mechanisms. The queue's test no longer counts reads. |
| The S3 test sets its wrong key after the cluster has formed | Necessary, because empty voters now wait for their archive. No assertion changed. |
| The simulator's `acknowledgeAroundWipe`, `startElection`, truncation and takeover scripts | As strict: they hold back the real monitors or follow the new takeover, and keep their assertions. |
| The handshake, file version, token lease, DNS sender and catch-up tests, and `servicetest.Log` | As strict: only fixtures changed |

### After the fixes, at `9d6f5c7`

| Finding | Fix |
|---|---|
| A copy with a late voter forwards appends to the original | `02d69b6`: a voter never states or suggests an inherited address. `f390323`: its uplink takes the addresses from its own replica. |
| A Go client appends to a copy that it reached during an election | `9d6f5c7`: each session verifies the leader's history before its first append or lookup. |
| An empty voter beside a fork stops the cluster | `6e862c5`: it had stored the fork's incarnations, and now ignores them ([voter-identity](../decisions/voter-identity.md)). |
| A resumed voter logs clock skew | `a2a7ae4`. It has a unit test, and the harness does not check it. |

A model that wrote none of this code ran the whole harness once more, with one seed on a busy machine. All eight clusters passed, with 1.2 million acknowledged appends and 27 million served events.
The schedules of the three defects each ran both plain and with TLS and an archive. The Go clients did reach the leaderless copy, and returned `ErrHistoryMismatch` there. The harness's gaps are as above.

It also reviewed the replaced tests. It read the three scenarios without running them.

| Changed test | Judgment |
|---|---|
| The feed's parent tests | Weaker: the tests of `feedplan` and `feed` passed when a member at once dropped a parent that became the leader, and when it ignored its parent's closed connection. Two added tests catch these mutations. |
| `TestSuggestionLeadsToVotersThatHaveAllMoved` | As strict for the uplink: it fails if suggestions are ignored. It now supplies the suggestion itself, and **we found no test of `searchLostLeader`**, which supplies it from `--join`. Only that function's choice of a seed has one. |
| `TestRunningForkWithHigherTermCapturesNoMember` | As strict: it expects a warning for each ignored address, and keeps its checks of the history. `TestLeaderOfForkWithHigherTermIsNotUsed` covers the former warning. |
| `TestMemberWithoutLeaderIgnoresCopyThatGossipLists` | As strict: only its fixture changed, and it fails if the member dials gossip's addresses. |
| The overload window's tests | As strict: the same loads and limits, and two more tests |
| `TestSilentMemberIsDeclaredDead` | As strict: the member is now silent on TCP too, because one that answers there is alive. `TestBlockedUDPIsDiagnosed` covers that. |
| `archive-small-disk-interrupted` | As strict: a larger gap forces the copy, and no expectation changed. |
| `leader-pauses` and `leader-successor-pauses` | As strict for the new rule: exactly one more election, which must be a transfer, and the same limits |

### After the speed work, at `8d0fe0e`

A model that wrote none of this code wrote a new recorder and checker, which detected six falsified records. It found no violation in 337,000 attempts at about 2,000 a second, under 20 mixed faults and
12 faults during a congestion. It did not cover forks, partitions, power loss, disk errors, the archive, TLS, Kafka or cursors, nor the later changes to dialling (`192bbe5`, `ca4f405`).

| Changed test | Judgment |
|---|---|
| `TestClientDoesNotMoveToRunningFork` | Slightly narrower: a lookup now detects the mismatch before the refused append. |
| `TestReplaysWaitForTheirTurn` | Looser by 50 ms. It also passes with unlimited scans of an idle log, which only the scheduler's own test detects. |

`TestRunningGatewayFindsVotersThatAllMoved` now covers `searchLostLeader`. `TestSlowLinkIsNotMistakenForSilence` failed once under the race detector on a loaded machine, and the cause is unknown.

## Copies of the cluster, keys and topics

Two audits used a recorder and a checker that share no code with the project's. The first ran at 6cb9643, and the second followed the fixes.
Random faults and mistakes gave no wrong answer. Scripts with a copy of the cluster found these, which are all [fixed](../decisions/source-proofs.md):

| Finding | Kind |
|---|---|
| A follower of a copy passed its events to the other followers | Wrong answer |
| Correct members sent clients to that follower, and did so again after a few elections despite the first fix | Wrong answer |
| A voter on a fork's directory made members reject their own cluster, in two ways | Stuck until a restart |
| The first fix ended a tail after three voters had moved one at a time | Regression |

The last audit, at 7537248, found nothing in 55 episodes with 1,041,767 acknowledged appends and 348,971 reads, 45,679 of them by key. Its checker caught all 36 planted errors.
It did not cover peak load, loss of unsynced writes, full or corrupt log disks, clock steps, S3, upgrades, or a copy whose voters have the original's addresses.
