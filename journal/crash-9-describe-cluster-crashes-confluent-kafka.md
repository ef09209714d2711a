# confluent-kafka crashes in `describe_cluster()`

- **Found by:** An independent model tester.
- **Symptom:** With no fault, the call ends the application with SIGSEGV in versions 2.3 to 2.14.
- **Cause:** librdkafka copies Metadata's cluster ID as a C string, which ends only if the next byte, the highest of the controller's node ID, is 0. Node IDs have 30 bits. librdkafka's pull request 5545 corrects the copy.
- **Fix:** None; the bug is open. Four were judged by reading, and not built. Node IDs of 24 bits collide in about 1% of clusters with 600 gateways, and changing them gives each address a second ID, as in loss-1. A second, small ID for the controller makes clients ask that gateway twice, and so list its groups twice. A NUL after the cluster ID makes librdkafka warn of another cluster at each Metadata. A null cluster ID withholds the answer.
- **Cost:** None.
- **Tests:** The case `confluent_describe_cluster_crashes`, which is expected to fail.
