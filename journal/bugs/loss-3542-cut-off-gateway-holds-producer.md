# loss-3542: A gateway that was cut off kept its producer with acks=0

An independent model tester found it, in the fix of [loss-3120](loss-3120-outage-without-acks.md).

**How it showed.** One of two gateways was cut off from the members. librdkafka sent to it for two more minutes, and lost 11,639 records; v0.4.0 lost 481.

**Cause.** Its appends waited a minute for a quorum, and only a closed connection makes such a producer load metadata.

**Fix.** The wait for the result ends after 5 s if the gateway has no leader and another may have one: it says so, or half of the gateways are unreachable. The appends continue for their minute.
The first attempt lost 971 records, twice as many as v0.4.0. With no second wait for a producer that reconnects, it lost 498.

**What remains.** An outage while half of the gateways are dead looks like a partition, and closes the connection as in v0.4.0. Records that are stored after the partition follow newer ones.

**Tests.** `partitioned_gateway_holds_producer_without_acks` and `TestProducerWithoutAcksMovesOnlyIfAnotherGatewayMayServe`.
