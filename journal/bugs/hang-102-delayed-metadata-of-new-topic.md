# The first record of a topic waited behind an upload with `acks=0`

- **Found by:** An independent model tester, who examined the fix in [loss-51](loss-51-reset-discards-upload-without-acks.md).
- **Symptom:** While librdkafka saturated its link with `acks=0`, its first record for a second topic waited 15 s, or failed with a shorter `message.timeout.ms`.
- **Cause:** The gateway delayed every Metadata response during a backlog, including one that records waited for.
- **Fix:** A response is sent at once if it has a topic that the connection has neither produced to nor got metadata for. A producer that waits for it does not exit, so it causes no reset.
- **Cost:** The first periodic refresh on a connection is not delayed either, if it names such a topic.
- **Tests:** `TestMetadataResponseInABacklogWaitsOnlyForKnownTopics`, and the case `kafka_second_topic_times_out_behind_upload_without_acks`.
