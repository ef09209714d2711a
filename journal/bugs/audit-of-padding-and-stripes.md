# Audit of padding, stripes and the leader's new commit

The auditor wrote none of this code. It covers padding, stripes, the commit without attempts, HighwayHash, the index's probes and grouped reads,
the gateways' reused buffers, acknowledged predecessors, the leader's own clients, and old retries across trims and restores.

## Promises

| Promise | Check |
|---|---|
| An acknowledged append keeps its offset and bytes (P1) | Each receipt against the final log. The bytes derive from the request ID. |
| Readers agree, without gaps (P2) | Go, HTTP and Kafka readers, filters, key lookups, and the CLI of v0.3.0 |
| A request ID is stored once, a refused attempt never, and other events conflict (P3) | Every attempt against the final log |
| Nothing commits without a majority, and leader reads are current (P4, P5) | The times of outages against receipts and reads |
| A producer's appends keep their order | The offsets of each chain |
| A refused append reaches no reader | Each padding in the archive must consist of payloads that the log stores |
| Only a trim frees an ID, and a restore keeps the others | Retries of IDs of any age |

## No case had frames

A member compresses no block for a peer on a loopback address, so the cases never sent a frame, and their logs had no padding.
`REMOTE=1` now gives `random_faults` addresses that are local only to its network namespace. All runs below used such addresses, and TLS.

## Runs

The first six used `programs/load`, with more duplicates, larger events or other servers where the table says so. None broke a promise.

| Load | Faults | Events | Paddings |
|---|---|---|---|
| Standard | The default set | 532,000 | Not counted |
| 2% old retries in producers | Kills, pauses, cuts, wipes, transfers, archive outages | 1,200,000 | 1,652 |
| The same, with the race detector | Kills, pauses, cuts, resets, transfers | 334,000 | 384 |
| Events of 60 KB, up to 8 pairs of members with stripes | Single TCP streams dropped or reset, pauses | 278,000 | 0 |
| Race detector, and a build with stripes from 64 KiB and turns of 8 KiB | Single streams, kills, wipes, cuts | 332,000 | 145 |
| 12 unthrottled producers on the voters, above capacity | Kills, pauses, cuts, transfers | 3,318,000 | 975 |
| HTTP uploads with 3% retries of any age, and conflicts | Two trims, one with a kill of the leader; wipes, an archive outage, then a restore | 747,000 | 2,798 |
| The same, from v0.3.0 | First a rolling upgrade, with leaders of both releases | 1,200,000 | 1,163 |

Every padding consisted of stored payloads. The CLI of v0.3.0 printed the same bytes as the new one: for the first 400,000 events, a topic and a key in the first six runs, and for the whole log in the last two.
After each restore the log was equal, and 3,000 retries got their original offsets.

## Finds

| Find | Cause | Remedy |
|---|---|---|
| wrong-61 had returned: a Kafka record was stored twice. Its case showed that. | Members omitted `after`, which the leader also reads as a claim of sequences. | [The leader skips the lookup instead](../decisions/acknowledged-predecessors.md). |
| The leader's measure of packet loss missed all batches of a connection with stripes. | It read only the first socket's counters. | It sums all streams. `TestSegmentCountsIncludeTheStripes` fails without that. |
| The page on erasure said that a trim past an event removes its bytes. | A later retry can leave them as padding, which clients of the whole log receive and skip. This follows from the code, and was not reproduced. | The pages on erasure and trims say to trim past the last retry. |

## Two consumers that did not resume

Sixteen further runs of `random_faults` with `REMOTE=1 SECURE=1` followed, twelve of them with 22 Kafka groups instead of 2. None lost an event or gave a wrong answer. Two failed with a stuck franz-go group. Both are [fixed](hang-1700-hang-1701-franz-go-keeps-stale-node-ids.md).

- **hang-1700,** with `SEED=1713`. The coordinator came back at another address. FindCoordinator answered with its permanent node ID, and both consumers kept dialing the address
  that their last Metadata had for that ID. They sent no Metadata in the remaining 80 s. A node ID that changes with the address would end that, but [loss-1](loss-1-kafkajs-empty-produce.md) came from such IDs, so it was not tried.
- **hang-1701,** with `SEED=1707 GATEWAYS=8 FOLLOWERS=3 LOAD_FLAGS='-bulk 6000'`. Two of a group's four partitions stopped. No gateway had moved, but two followers had. The logs were not kept, and nine more runs of that seed passed.

## Only read, not run

- A token that is limited to topics gets selected events and no stored batch, so no padding.
- Each stripe has its own certificate check, and the loss of one closes all. No credentials were rotated under stripes.
- Digests have a random key for each process and are never stored or sent. Fingerprints exist only in wire version 4.
- Forks were not tested, nor a `Producer` that lives through a restore.
