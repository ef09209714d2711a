# A Kafka upload with `acks=0` lost records on a healthy cluster

**Found by** an independent model tester. kcat uploaded 200,000 records through a gateway of 128 MiB and exited with 0, and about 165,000 were stored.
With `acks=all` and no idempotence, concurrent uploads had batches out of order.

**Cause.** A connection read 32 requests ahead, and only split batches had a window. Admission or the memory budget then refused a batch. With `acks=0` that closes the
connection, and loses everything in the sockets. With other settings the retry follows later batches.

**Fix.** All batches without idempotence share the connection's window of 2 MiB, so the receiver blocks and TCP slows the producer. Many windows can still exceed a gateway's limits, so with `acks=0`:

- The gateway retries an append after overload or an unknown outcome, under its request ID and at its position in the chain.
- The receiver waits for memory. A request starts in parts, because it may exceed the whole budget. A compressed batch drops its appends while it waits, and a
  new batch leaves an eighth of the budget free, so that waiting batches cannot fill it.
- The connection is not evicted while it waits for the gateway or the leader. With only the other changes, 48 concurrent zstd uploads lost records that way.

**Cost.** A connection without idempotence has at most 2 MiB in flight, and with `acks=0` at most 32 parts of 64 KiB or one batch each. `quorlog_kafka_requests_total` counts each part.
Such uploads can hold the memory for clients while the leader is slow.

**Not covered.** A lost quorum, a full disk, an invalid batch, or a minute of overload still closes the connection, which is the protocol's only error for `acks=0`.
So does a client that sends under 64 KiB a second of a batch while the memory is exhausted. A client that closes its socket with a response outstanding resets the connection,
and its kernel discards the unsent batches: 2 of 160 concurrent kcat uploads ended with such a reset. With `acks=1` or `all`, overload by many connections still causes retries.

**Tests.** `TestBatchesWithoutIdempotenceStayWithinTheClientWindow`, `TestAppendWithoutAcksIsRetriedAfterTheClientHasClosed`, `TestProduceWithoutAcksWaitsForMemory`,
`TestConnectionWithAPendingBatchWithoutAcksIsNotEvicted`, and the case `kafka_upload_without_acks_loses_records`.
