# A backlog got a Go client's appends with short deadlines refused

[One sender](../decisions/client-sender.md) has since replaced the mechanism below, and its unit tests.

- **Found by:** An independent model tester, in the partial fix of hang-3.
- **Symptom:** On a healthy cluster, 6,000 goroutines appended with the default timeout and a latency of 226 ms. The same client refused 398 of 400 appends with a deadline of 1 s as `overloaded`.
- **Cause:** The limit compared all unanswered attempts with 4,096 for each second of the new call's timeout. Calls with long deadlines kept the count above that, although the queue was fast.
- **Fix:** Only attempts that are unanswered after their deadlines count, and 128 for each second of the timeout refuse a new one, as before. Every refusal of the new rule was one of the old rule too.
- **Cost:** Nothing bounds a burst until its first attempts expire. `retried_backlog_drains_on_slow_link` takes as long as before, and `retried_backlog_never_drains` still fails.
- **Tests:** `TestAttemptsWithinTheirDeadlinesCauseNoRefusal`, and the case `backlog_starves_appends_with_short_deadlines`.
