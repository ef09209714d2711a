# A member without a leader hid a failed archive from a tail

- **Found by:** An independent model tester, as a lead.
- **Symptom:** A tail of archived events neither printed nor failed while the archive was down and one of its servers was cut off from the voters.
- **Cause:** Each visit to that server renewed the tail's timeout, as [hang-121](hang-121-tail-exits-without-a-leader.md) requires.
- **Fix:** The tail ends when a member with a leader reports a failure of the archive, `Timeout` after the first such report. Progress, or an idle page at the end of the log, resets that time.
  Other errors do not count: at the start and the end of a loss of the quorum, members with a leader report `lagging` too.
- **Cost:** None. A tail still outlasts a loss of the quorum, as in v0.2.0, where the idle pages of members without a leader counted as progress.
- **Tests:** `TestMemberWithoutALeaderDoesNotHideAnArchiveFailure`, and the case `leaderless_member_hides_archive_failure_from_tail`.
