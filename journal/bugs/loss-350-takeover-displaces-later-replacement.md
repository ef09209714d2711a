# loss-350: An ordinary takeover also applied to a later replacement

- **Found by:** An independent model tester, who reviewed the fix of loss-300.
- **Symptom:** A superseded voter got a true `--take-over`, still waited, was paused, and was replaced. On its return it took the name from the running replacement. After two more lost disks, the cluster resumed without 20 acknowledged events.
- **Cause:** The attestation is a statement about the past, but lasted until its process was verified.
- **Fix:** It ends when the voter learns of a higher incarnation of itself than it knew at the answer, also from a quarantined message. Its own incarnations do not end it.
  A replacement can also recover below an incarnation whose fence never completed. So for a directory that lost no data, it also ends when the voter hears a peer again after a time without a majority.
  Both rules only return a voter to the state without an attestation.
- **Cost:** A second `--take-over` if the owner rebooted or a peer knew a later incarnation. A directory with data also needs one if it was answered before most voters ran, or installed a checkpoint, and still depends on it.
  Each further request needs a new incarnation or a new loss of the majority. An owner that keeps losing its disk must be stopped, as the status says.
- **What remains:** By reading, the limit of loss-301 about suspended hosts applies. A process that has stored its new incarnation may still take the name from a replacement with a lower one, as any contender may; it then counts as lost.
- **Tests:** `TestTakeoverDoesNotDisplaceALaterReplacement`, `TestTakeoverEndsWithAnIncarnationThatFollowsIt`, `TestTakeoverOfASupersededDirectoryExpiresWithoutAMajority`, and the case `ordinary_takeover_displaces_later_replacement` (`MODE=loss` for the lost events).
  `TestIntactDisksResumeAfterThreeReplacementsFenceAtOnce` attested before its replacements had heard a peer, which the server refuses. It now waits for the request.
