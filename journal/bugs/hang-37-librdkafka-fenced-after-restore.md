# librdkafka could not fetch from a restored cluster

- **Found by:** An independent model tester.
- **Symptom:** Consumers of librdkafka 2.3 and 2.14 got no record and no error, even with the cluster ID in `client.id`.
- **Cause:** Metadata gives them the leader epoch -1, for which librdkafka sends 0 in a Fetch. Only a cluster that was never restored has that epoch, so each Fetch got `FENCED_LEADER_EPOCH` and was repeated.
- **Fix:** The epoch 0 in a Fetch counts as none, except from franz-go, kafka-python and clients that name no software, whose Metadata has the real epoch. An offset beyond the restore point still gets `POLICY_VIOLATION` without the cluster ID.
- **Cost:** Any other client that names its software and uses Metadata below version 9 is no longer fenced by the first restore, and relies on that check of the offset.
- **Tests:** `TestRestoredClusterFencesEpochZeroOnlyForClientsThatTrackEpochs`, and the case `librdkafka_cannot_consume_restored_cluster`.
