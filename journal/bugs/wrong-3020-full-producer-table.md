# wrong-3020: A full table of Kafka producers stalled them, and its eviction removed fences

An independent model tester found it.

**How it showed.** With 10,000 entries, only 3 to 7 were created a second, and kafkajs stored 902 records twice. The fix of hang-2100 had since cured that rate, but 834 depots still filled the table.

**Cause.** The quota was a tenth of what 9,000 depots with 12 partitions need. An eviction took the oldest entries however young they were, and the leader's tables of sequences kept 32,768.

**Fix.** From feature level 5 the quota is 250,000 entries, which have their own map so that scans for cursors and tokens do not visit them. A full table takes a voter about 50 MB, and 18 MB of each snapshot.
An entry states when it last fenced batches, and is not evicted for 20 minutes after that. A gateway discards what a connection sent over 10 minutes ago. If all entries are that young, the batch waits.
An eviction lists only the IDs with one first digit, which fit a frame. The leader's tables keep 131,072 entries, and a gateway repeats an update that conflicts with another gateway's.

**Rejected.** Keeping every fence for ever needs unbounded state, because producer IDs never expire. The 20 minutes rest on the gateways' wall clocks, and matter only once 250,000 entries exist.

**Tests.** `full_producer_table_fails_kafkajs_sends`, `full_producer_table_stalls_librdkafka_fleet`, `TestEvictionRemovesNoRecentFence`, `TestProducersOfAllDepotsFitFromLevel5` and `TestIndexFindsTheLastKafkaBatchOnlyBeforeAGap`.
