# Slow disks made a distant gateway's replies overdue

- **Found by:** An independent model tester, in the fix of [hang-230](hang-230-expired-appends-free-the-window.md).
- **Symptom:** With syncs of 700 ms and a round trip of 400 ms, one client's deadlines of about 2 s got 70% of another client's appends refused.
- **Cause:** The leader's timeout is at most 200 ms shorter than the member's. On a longer round trip, an append that committed just in time was answered after the member's deadline, which counted as proof of a queue.
- **Fix:** A reply is overdue only 250 ms after the timeout, which covers round trips of up to 450 ms. The interval between two slow syncs does not count either ([hang-321](hang-321-pause-makes-replies-overdue.md)).
- **What failed:** With an allowance of 450 ms or more, the backlog of `TestBacklogDrainsAfterAQueueHasExceededTheTimeout` drained too slowly.
- **Cost:** The backlog of hang-230 drains in about 19 s instead of 17 s. On a longer round trip, the cost that hang-230 states remains.
- **Tests:** `TestReplyWithinARoundTripOfTheTimeoutIsNotOverdue`, and the case `slow_disks_with_short_deadline_refuse_others`, which runs only by name.
