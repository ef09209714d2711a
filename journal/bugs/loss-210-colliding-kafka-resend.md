# A Kafka record with other content was acknowledged as a resend

- **Found by:** A model that read the code after [security-8](security-8-colliding-content-hash.md), and another that reproduced it.
- **Symptom:** Two records had one `quorlog-request-id` and different amounts. kcat reported both as delivered, and only the first was stored.
- **Cause:** After the leader's conflict, the gateway compares the records without their timestamps, and did so by XXH3. Its seed follows from the topic and the key, so a value can make it ignore 8 bytes.
- **Fix:** The digest is a SipHash with a random key that never leaves the process. Both digests of a comparison are computed there, so no format changes.
- **Cost:** Slower hashing of resends with new timestamps, which was not measured.
- **Tests:** `TestDigestDistinguishesRecords` and the case `colliding_kafka_record_is_taken_for_resend`.
