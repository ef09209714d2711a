# wrong-3545: kafkajs producers far from the voters stored records twice

An independent model tester found it, as a remainder of wrong-3220.

**How it showed.** 400 producers of a gateway that was 40 ms from the voters each sent 25 records to 12 partitions. No send finished in 130 s, and 766 records were stored repeatedly.

**Cause.** The search for overlaps sent 300,000 queries through 512 slots. That exceeded kafkajs's request timeout, so it repartitioned sends of which some batches were stored.

**Fix.** From feature level 5, one query names 64 request IDs, and the leader looks them up in turn. The whole case now takes 15 s.

**Rejected.** Omitting the search for a young producer. Only the leader could know whether it has seen all of that producer's batches, and it knows neither a producer's age nor what it has evicted.

**Tests.** `distant_kafkajs_fleet_repeats_its_first_sends`, `TestOverlapLookupsOfARequestAreBounded` and `TestKafkaRangeExpandsOnlyValidBatchIDs`.
