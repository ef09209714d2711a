# promise-112: A denied newest object of another cluster stopped `restore`

- **Found by:** An independent model tester.
- **Symptom:** Cluster A was restored as B. If B's newest object was denied, `restore --cluster-id A` exited with 1, although all of A's objects were readable.
- **Cause:** `FindHistories` reads that object to learn whether B continues A, before the search for revocations that promise-111 had fixed.
- **Fix:** With `--cluster-id`, such a cluster counts as related, as it does with damage. `restore` keeps the revocations of its readable objects, and reports the denied ones. Without that flag it still fails, because B may have replaced A.
- **Cost:** If B is in fact unrelated, its objects are read for nothing, and its restore offset can lower the one from which the new cluster refuses other clusters' readers.
- **Tests:** `TestDeniedNewestObjectOfAnotherClusterIsReported`, and the case `unreadable_object_of_other_cluster_stops_restore@newest`.
