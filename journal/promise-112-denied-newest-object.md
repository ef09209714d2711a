# promise-112: A denied newest object of another cluster stops `restore` (open)

- **Found by:** An independent model tester.
- **Symptom:** Cluster A was restored as B. If B's newest object is denied, `restore --cluster-id A` exits with 1, although all of A's objects are readable. The message names the denial.
- **Cause:** It is what the fix of promise-111 leaves. From reading, `FindHistories` reads that object to learn whether B continues A.
- **Fix:** None was attempted. Read access to B's objects is the workaround.
- **Cost:** None.
- **Tests:** `restore_stops_at_denied_newest_object_of_other_cluster`, which is expected to fail.
