# loss-3504: With credentials, an outage still dropped records with acks=0

Two independent model testers found it, the second as loss-3543.

**How it showed.** kcat sent 2 records a second with a token, while three voters were paused for 12 s. It reported no failure, and 19 of 36 records were stored.

**Cause.** The fix of [loss-3120](loss-3120-outage-without-acks.md) covered only the append. The two checks of the token failed at once after its lease had expired, which closed the connection.

**Fix.** With `acks=0`, both checks repeat for up to a minute, so nothing is stored before the leader has confirmed the token. The wait ends early in a partition, as in [loss-3542](loss-3542-cut-off-gateway-holds-producer.md).

**Tests.** `secure_kafka_producer_without_acks_loses_records_in_outage`, and `secure_producer_without_acks_loses_records_in_outage` of loss-3543.
