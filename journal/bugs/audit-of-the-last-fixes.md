# Audit of the last fixes

An auditor who wrote none of this code read the fixes that followed [the audits of Kafka's clients](second-audit-of-kafka-clients.md) and [of conditions and quotas](audit-of-conditions-and-quotas.md).
It ran the unchanged programs as separate processes, at d3562ba9 and again after the two fixes below, which it wrote itself. Both finds came from reading the code.

## The promises

1. Promises 1 to 8 of the second audit of Kafka's clients.
2. A Kafka record that gets a version conflict is not stored.
3. A term has one leader, and a voter that lost an election catches up.
4. A restore or a fork fences every writer, and no epoch holds in two clusters.
5. An upload above its quota is stored in order. Its lines fail only after a minute without progress, and none is stored after `token revoke` has returned.

## wrong-1881: An abandoned batch was stored behind its successors

This is a regression of the fix of wrong-1840. Java gave a batch up at its delivery timeout, while a paused gateway held it. In a log with any trim, another gateway accepted the successor's retry without a predecessor.
The producer kept its epoch, so only the leader's memory of its sequences refused the abandoned batch. After a flush of the index and a restart of the voters, the log had the records 0, 2, 3, 1.
It happened in 3 of 3 runs, and neither without the trim nor before that fix. The first attempts to repeat it passed, because Java takes a new epoch if the batch expires at the moment of a disconnection.

The gateway now stores the retry's first sequence in the producer's entry before it appends. Earlier batches are then fenced like those of an old epoch.
That costs one write to the replicated state, as the new epoch did before, and needs feature level 4.

| Other option | Why not |
|---|---|
| Store that sequence with the refusal | The predecessor may then still be in flight, and not abandoned. |
| Return to the final error | That is wrong-1840. |

## wrong-1880: A versioned record conflicted with itself

When one record times out, librdkafka resends its other pending records in a new epoch. That is the documented duplicate. In a versioned topic, the stored record got `INVALID_RECORD` instead.
It happened in 4 of 4 runs, and not without the timeout. A record with a request ID beside it was acknowledged.

Every versioned record that gets a result now needs a request ID, which replaces the rule for kafkajs. **The cost** is that one Kafka batch can no longer change several keys atomically.
A client that merged a resent record with a newer one would still get `INVALID_RECORD` for the shared batch. That was only argued: librdkafka kept its batches apart in 2 of 2 runs.

## The random runs

Each had five voters, three gateways, two followers, 16 partitions and 110 s of faults, on an overloaded machine. Leaders, coordinators, gateways, followers and three voters at once were killed, paused and drained.
Java, librdkafka, franz-go and sarama had a group of two each and 13 producers. kafka-python and kafkajs had one producer each.

| Run | Programs | Faults | Records | Result |
|---|---|---|---|---|
| No trim | Before | 16 | 78,163 | Nothing |
| One trim | Before | 14 | 86,581 | sarama reported 10 records as failed |
| A retention of 10 s, gateways paused for 12 to 16 s | Before | 7 | 89,670 | Nothing |
| One trim, only kills and drains | Before | 12 | 86,784 | 2 failed records of Java stored twice |
| A retention of 10 s | After | 11 | 80,790 | Nothing |
| One trim | After | 12 | 84,545 | 3 failed records of Java stored twice |

No group skipped a record, and no acknowledged record was lost, repeated, out of order or at another offset. The script counts the three other results as failures, and they are within the manual's promises:

- sarama's errors say that it found no leader. Its source fails a retry without further attempts when that lookup fails.
- Java had `delivery.timeout.ms=2500`. Its log shows that it renumbered those batches in a new epoch after an earlier one had timed out. The manual named only librdkafka for that, and now names Java too.

After the fixes, idle producers of all six libraries behaved as documented through a trim and a restart of all members.

## The other fixes, without a find

| Fix | Check |
|---|---|
| hang-1860 | A candidate that ignores further votes equals one whose replies are lost, which the model permits. Its vote stays spent, and it installs batches only afterwards. The model in its short form and 200 new seeds passed. |
| wrong-1820 | Two sibling forks, and two forks of one of them. Each fenced all epochs of its relatives, and kept its own through two killed leaders. A fork's epoch failed in its parent. |
| Throttled uploads | Nine at once. Three of 67 to 91 s stored all lines in order. Two whose quota admitted nothing failed after 67 and 75 s. Two revoked ones stored nothing after the command, and an expired one was closed. A stop gave the waiting lines `quota_exceeded`, which the manual now says. |
| hang-1700, hang-1701, hang-1841, wrong-1821, and the second check of hang-1685 | Read. The cases of hang-1841 and hang-1685 passed. No gateway moved in the random runs. |
| The dashboard's sign-in test, and the cases that now repeat a command | Read. Each still fails on a wrong result. The case of cursor names has lost its limits of 10 and 20 s, and no longer fails if `status` or `recover` works only at a later attempt. |

Not reached: TLS, upgrades, restores and network partitions in the random runs, and groups of kafkajs and kafka-python. Nobody else has reviewed the two fixes.
