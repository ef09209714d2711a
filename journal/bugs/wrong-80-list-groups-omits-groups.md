# ListGroups omitted the groups of a partitioned coordinator

- **Found by:** An independent model tester, who examined the fix of hang-15.
- **Symptom:** With one of three gateways cut off from the voters, an admin client listed 23 of 30 groups without an error, for several seconds.
- **Cause:** Each member finds such a partition by itself, 3 s after a request first makes it check. One gateway omitted the partitioned one from its metadata, while another still left groups to it.
- **Fix:** Before it lists groups, a gateway waits for its checks of the other coordinators. It answers `COORDINATOR_NOT_AVAILABLE` while one of them lacks a leader and is not yet replaced.
- **Cost:** ListGroups fails for about 4 s after a gateway's first such check, and for up to 2 s after an election. A silent coordinator delays it by 250 ms.
- **Not covered:** When the coordinators change for another reason, or a partition ends, members can disagree about them for a few seconds.
- **Tests:** `TestListGroupsFailsWhileAnotherCoordinatorMayBePartitioned`, and the case `kafka_list_groups_omits_groups_of_partitioned_coordinator`.
