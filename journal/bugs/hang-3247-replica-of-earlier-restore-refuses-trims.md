# In a cluster that v0.3.0 restored, only the leader executed a trim

- **Found by:** An independent model tester, as a regression of the fix of loss-3053.
- **Symptom:** Every replica answered `POST /v1/trim` with "this voter is not the leader".
- **Cause:** Such a cluster has a parent and no lineage, and only a leader can tell that from a lineage that it has yet to apply. The replica passed that uncertainty on as a refusal.
- **Fix:** A replica refuses only what it knows to be refused. The leader now checks a trim's record when it submits it, as it does a client's other writes. Its key is below `archive/`, so it had passed as the cluster's own record.
- **Tests:** The case `replica_of_earlier_restore_refuses_trims`.
