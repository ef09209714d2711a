# wrong-3220: kafkajs producers that sent at once stored records twice

An independent model tester found it.

**How it showed.** 200 producers of one gateway each sent 25 records to 12 partitions. Up to 446 records were stored twice, with no fault.

**Cause.** Each first batch needs 63 lookups, and the leader refuses a member's queries beyond 1,024. Some batches of a request failed, and kafkajs partitioned the whole send again.

**Fix.** The producers' queries of a gateway wait for one of 512 slots. That wait does not count against the deadline of their appends, within the request's own timeout.

**Tests.** `concurrent_kafkajs_producers_store_records_twice` and `TestLookupsOfManyProducersWaitForEachOther`.
