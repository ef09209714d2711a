# hang-1660, hang-1661: Two waits of restarted voters

One full CI run showed both. Neither is fixed.

## hang-1660: a new cluster waits for an attestation

The case of hang-18 failed once with `WaitReasonUnprovenOrigin`, and then in 16 of 157 runs on busy CPUs. Every status had feature level 4 and five assignments.
We believe that a voter is a witness (`FlagAssignments`) only if its disk proves that an assignment committed, which takes a later batch. If the case waits for the assignments, appends, and waits for that append on every voter, 180 of 180 runs pass.

The unchanged steps are now the case of hang-1660, which is `intermittent` and therefore outside CI. The case of hang-18 has the two waits. No second reader has checked that change.
A likely fix is an empty batch from the leader as soon as the first assignments commit.

## hang-1661: a voter that reaches only the leader falls further behind

In `replica_restarts_cut_from_replicas` of `single_faults`, the restarted voter answered `lagging` for 23 s. Between three probes it copied 102,000 and 134,000 events, while the log grew by 152,000 and 142,000.
We suspect the [pacing](../decisions/history-pacing.md) of copies from the leader, but have not traced it, and do not know whether it is a regression. The case is unchanged.
