# A follower page did not say that its end was unconfirmed

This entry describes v0.3.0. [A later change](../decisions/conditions-that-a-request-must-state.md) closed the bug.

- **Found by:** An independent model tester.
- **Symptom:** An HTTP reader with `consistency=follower` and no `min_end_offset` saw 20 events on one follower, and then 10 on a partitioned one, in a page that looked complete.
- **Cause:** Such a page skips the confirmation, so that it works without a quorum.
- **Fix:** A page that ends early because the member has no more events has `end_unconfirmed`. The shorter page itself cannot be prevented: a partitioned member cannot tell this request from that of a new reader, which it must serve. Only `min_end_offset` tells them apart.
- **Cost:** One more field.
- **Tests:** `TestPlainPageThatReachesTheEndOfAFollowerIsConfirmed`, and the bug's case.
