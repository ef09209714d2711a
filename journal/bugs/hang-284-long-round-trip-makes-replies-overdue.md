# hang-284: A long round trip makes replies overdue (open)

- **Found by:** An independent model tester.
- **Symptom:** At round trips of 800 ms with syncs of 300 ms, or of 1.6 s, one client's short deadlines got 10 to 59% of another's appends refused, at 240 a second.
- **Cause:** The fix of [hang-230](hang-230-expired-appends-free-the-window.md) takes a late reply for a queue, and [allows](hang-322-slow-disks-make-replies-overdue.md) a constant 250 ms for the round trip.
- **Fix:** None. A larger constant kept a real backlog from draining. The measured round trip was not tried; it grows with the queue that the rule must detect. The fix of hang-230 stays, because that bug stopped all appends on any path.
- **Cost:** None.
- **Tests:** `long_round_trip_with_short_deadline_refuses_others`, which is expected to fail.
