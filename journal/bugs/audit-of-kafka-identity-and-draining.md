# Audit of Kafka's producer, the proof of origin, and draining

An auditor who wrote none of this code ran the unchanged programs as separate processes, recorded what clients sent and got back, and checked that against the docs.

## wrong-1340: a batch of an old epoch followed the new one

A gateway checks a producer's epoch when a batch arrives. If it was then paused, only the append's deadline kept it from storing the batch later. That was 5 s in v0.3.0,
and is up to 20 s for a backlog. librdkafka with a `message.timeout.ms` below that gave the batch up, took a new epoch, and stored later records through another gateway.
The abandoned records then followed them, so a consumer that keeps each key's last value kept an old one. Kafka fences such a batch. It happened in 3 of 3 runs, and not with a killed gateway.

| Option | Result |
|---|---|
| Return to a deadline of 5 s | The case needs a pause of only 2 s, and hang-1001 would return. |
| Check the epoch again before the gateway sends | The batch can wait in the kernel's socket. |
| A second table of epochs in the leader | One more lookup for each batch, in the sequencer and in the index. |
| Put the epoch into the high bits of the sequences that the leader already compares | Chosen. The table of overlaps loses the epoch from its key, and needs no further entry or lookup. |

That first fix left records with their own request IDs, which name no producer: the same steps reordered them in 3 of 3 runs. From feature level 4 each such append states its epoch in `after`,
which it did not use. A field of its own would have changed the block's codec, its tag and the relays, and an entry's eight flags are taken. Delaying a new epoch for 20 s would make the producer time out again.

## wrong-1400: a new leader did not know that epoch

The index has only request IDs, so a new leader learned the epoch of such records only from the partition's next one. With the leader killed before the paused gateway continued,
the abandoned records followed the later ones in 2 of 2 runs. A leader could also forget any epoch after 32,768 other partitions of producers, or after a flush of its index and a restart.

The epoch was durable already: a gateway commits it to the producer's entry in the replicated state before that epoch's first append. The leader now reads that entry
once for each partition of a producer and term. Until its state has applied the earlier terms, it answers such appends with `overloaded`, and gateways resend them.

| Other option | Why not |
|---|---|
| Store the epoch in the batch's directory | A new format, and the index's table is only in memory. |
| A gateway checks an append again after a leader change | The copy can wait in a socket or a relay, which do not know that. |
| Build no batch until the state is current | A leader that replays its state would delay the appends of all other clients. |

A whole batch without `after` recorded no epoch either. That mattered when the epoch's earlier records were all duplicates, and it now records one.

## hang-1341: `restore --supersede` from followers alone checked nothing

Followers store no addresses of voters, and without `--archive` there is no manifest. A drill could thus supersede a running v0.3.0 without `--attest-stopped`. It now needs that flag.

## What was checked, without a further find

The machine had several times more runnable processes than CPUs, so the rates were low: below 10,000 events a second on average.

| Promise | Runs |
|---|---|
| An idempotent producer's records are stored once, in order, at their acknowledged offsets | Two runs, one after each fix of wrong-1340, of 12 producers of six libraries, some with timeouts short enough for new epochs. 22 faults: gateways paused for up to 18 s with a backlog, drains, killed leaders and lost quorums. 340,000 records. |
| `acks=0` loses nothing without an error of the cluster | Ten uploads of 20 MB and four idempotent ones through a gateway of 128 MiB, while all voters paused. Then pauses of the gateway for 5, 12 and 19 s, a killed and a paused leader, and a drain. v0.3.0 lost 5 records in that stop. With lost quorums and cut-off gateways, a producer lost 30% of its records in one run, as the docs allow. |
| Groups skip nothing | `kafka_libraries_outlast_random_faults` with the default drain and faults of up to 19 s: two new seeds, one with an upgrade |
| A consumer takes its position for the end only if that is true | 200 replays with `kcat -e`, 46 of them in a group, through about 30 faults. Each had all records that were acknowledged before it began. Three more ended with an error. |
| An ordinary cluster resumes after a power cut | 22 rolling upgrades from v0.3.0, with 1 to 5 voters done, and two cuts each. Ten were within 2 s of feature level 4. None waited. |
| A clone's directory replaces no event | 20 clusters of v0.3.0 or mixed releases with one or two such directories. All waited. 400 new seeds passed with and without an archive. |
| The archive is complete after SIGTERM to all voters | 10 stops with the default drain and an interval of 60 s, and 3 under the load of `random_faults` |
| P1 to P5, and the order of `Producer`s | That load for 230 s, while all voters, all gateways or the first zone of `leader-zones` drained, were killed or were cut off |
| A reserved write of a cursor succeeds | Six killed or paused leaders during one. The other writer's 6,545 writes succeeded, with ascending versions. |
| Any valid token reads the settings, and only an admin sets them | No token, and an admin, read, append and revoked one, on each role, over HTTP and the native protocol, and 11 invalid names or values |

Three rollbacks that go unnoticed are three lost disks, so P1 does not cover them. With two, a cold start takes the longest log of all five voters, whichever count as lost. That was only argued.

## Not reached

- The hardest history of loss-954 on processes. In all 20 clusters a voter had recorded a commit that the clone lacked, or the voters waited for another reason, so only the simulator tests the proof of origin itself.
- These power cuts killed the processes and removed their markers, but dropped no unsynced write.
- The move of idle partitions' cursors was read, and ran only in the one upgrade above. FindCoordinator without a quorum ran only with kcat's groups.
- TLS under faults, and peak load.
