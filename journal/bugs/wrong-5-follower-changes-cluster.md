# A restarted follower changed cluster on the word of one address

**Found by** an independent model tester.

**Symptom.** Two of a follower's three `--join` addresses were down, and the third belonged to a staging cluster. After a restart the follower discarded its cache, and served staging's events.

**Cause.** The choice of the cluster ignored the cache.

**Fix.** Unless a majority of all seeds agrees, a follower considers only seeds with its cache's cluster ID, and the voters must prove that they hold the cache's last batch.
The second condition excludes a copy that lacks that batch.

**Cost.** After a restore, a follower with an old cache needs most of its `--join` addresses running, or an empty `--data-dir`. Its status says so.

**Tests.** The cases `restarted_follower_changes_cluster` and `restarted_follower_changes_to_copy`.
