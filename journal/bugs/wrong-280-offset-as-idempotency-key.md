# wrong-280: The advised idempotency key changed its meaning after a restore

- **Found by:** An independent model tester.
- **Symptom:** After a restore that lost events, a modelled payment provider charged five parcels twice and five never.
- **Cause:** The documentation and the Go example used the offset as the key. A restore gives the offsets of lost events to others, and a resent event gets a new one.
- **Fix:** Both derive the key from the request ID. The example adds the parcel, because a filtered page of v0.2.0 has no append positions. The guide to moving from Kafka had the same advice for request IDs.
- **Cost:** None.
- **Tests:** The case `go_billing_reuses_idempotency_keys_after_restore`, and `TestExamples`, which expects the new output.
