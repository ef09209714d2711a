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

What remains: the index has only request IDs, so a new leader learns the epoch of such records from the partition's next one. A failover would have to follow the new epoch's last record within
the 20 s of the old batch. The leader also forgets an epoch as it does an overlap, after 32,768 other partitions of producers, or after a flush of its index and a restart. Neither was tried.

## hang-1341: `restore --supersede` from followers alone checked nothing

Followers store no addresses of voters, and without `--archive` there is no manifest. A drill could thus supersede a running v0.3.0 without `--attest-stopped`. It now needs that flag.
