# loss-76: One failed topic made a producer with `acks=0` lose its last records

- **Found by:** An independent model tester.
- **Symptom:** After one record to an invalid topic, librdkafka lost 3,000 to 7,000 of 100,000 records to a valid one at its exit.
- **Cause:** The fix of hang-102 answered at once whenever a Metadata request named a failed topic. librdkafka names it in every later request, so the delay that prevents loss-21 never applied.
- **Fix:** Only a result that the connection has not had for that topic is answered at once.
- **Cost:** A repeated error for a topic can wait behind a backlog for up to 15 s.
- **Tests:** `kafka_upload_without_acks_loses_records_beside_failed_topic`.
