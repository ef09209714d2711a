# loss-3120: An outage dropped records with acks=0

An independent model tester found it.

**How it showed.** kcat sent 100 records a second with `acks=0` while three voters were paused for 12 s. It reported no failure, and records were missing.

**Cause.** Such an append waited a minute for capacity, but only 5 s for a quorum. Its failure closed the connection, with all that was in its sockets.

**Fix.** An append that is the only copy waits for a quorum until its deadline of a minute. Meanwhile the connection's window fills, and the gateway stops reading.
The cost is that a gateway that is cut off closes such connections after a minute instead of 5 s.

**What remains.** The client reports a record as delivered once it is written to its socket, and no response exists. So a crash of the gateway loses what it has read, and no finite wait covers every outage.

**Tests.** `kafka_producer_without_acks_loses_records_in_outage` and `TestOnlyCopyOutlastsTheLossOfTheQuorum`.
