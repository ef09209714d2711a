# After a filtered read, a Go client could not reconnect during an archive outage

- **Found by:** The fix of [loss-60](loss-60-timeout-taken-for-archive-failure.md) caused it, and stated it as a limit.
- **Symptom:** A client whose last read was filtered and is archived could neither append nor read on a new connection.
- **Cause:** The check that needs no archive looks up the last append of the client's highest batch. A filtered page did not name it.
- **Fix:** From wire version 3, a filtered page has that append's request ID and offset.
- **Cost:** One request ID in each filtered page, under the new flag 8.
- **What remains:** [hang-95](hang-95-limited-token-in-unreadable-archive.md), and pages from members of earlier releases.
- **Tests:** `TestUnreadableTipOfAFilteredPageIsCheckedByItsRequestID`, `TestLimitedTokenGetsNoRequestIDOfAnotherTopic`, and the case `archive_outage_stops_go_client_after_filtered_read`.
  `TestUnreadableTipWithoutEvidenceAdmitsNoAppend` now reads its filtered page from a server of wire version 2.
