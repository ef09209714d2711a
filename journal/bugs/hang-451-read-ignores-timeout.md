# hang-451: `read` ignored `--timeout` while members had no leader

- **Found by:** An independent model tester. The fix of [hang-121](hang-121-tail-exits-without-a-leader.md) caused it, and was never released.
- **Symptom:** With all voters down, a running `read` neither printed nor failed.
- **Cause:** `read` streams all pages after the first through a tail, which renews its deadline at each answer of a member without a leader.
- **Fix:** `read` sets `TailRequest.RequiresProgress`, with which only a page that advances renews the deadline.
- **Cost:** Each cut-off member that lacks the next event takes about 5 s of the timeout, so `read` may fail with its resume hint before it has tried a healthy one.
- **Tests:** `TestTailThatRequiresProgressTimesOutWhileAMemberHasNoLeader`, and the case `read_ignores_timeout_without_voters`.
