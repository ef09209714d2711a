# A Go client could not reconnect while the archive was unreadable

**Found by** an independent model tester.

**Symptom.** A client whose last append or last read was archived could neither append nor read recent events on a new connection.

**Cause.** Its checks against a copy of the cluster looked up that append and read that batch. Both read the archive.

**Fix.** The lookup carries the receipt's offset to the leader, whose index confirms that it has the ID's 64-bit hash at that offset.
If a server states that the archive fails to supply the client's highest batch, the client looks up that batch's last append in the same way,
and [compares the batch later](loss-60-timeout-taken-for-archive-failure.md). A filtered page names no such append, so a later append of the client serves instead.

**Cost.** One more second for each such connection, and it needs a quorum. The lookup needs wire version 3 between the server and the leader.
While the batch is unreadable, a history that has the same append at the same offset passes, as it does for a client that only appends.

**Tests.** `TestUnreadableTipIsCheckedByItsRequestID`, `TestUnreadableArchiveStopsNoSuccessorAndNoCheckOfAReceipt`, and the cases `archive_outage_stops_go_client_after_reconnect`,
`archive_outage_stops_appends_of_idle_go_producer` and `archive_outage_stops_appends_of_go_client_that_once_read`.
