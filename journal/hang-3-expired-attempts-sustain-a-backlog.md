# A backlog that was retried with short deadlines never drained

- **Found by:** An independent model tester.
- **Symptom:** After an outage of 5 s, a Go client with 200,000 calls that retried with deadlines of 750 ms got almost nothing acknowledged for a minute, beside idle members.
- **Cause:** Nothing bounded the attempts in progress. A goroutine profile had 193,000 calls waiting for the session's mutex, which the receiving goroutine needs for each reply.
  They expired there and were sent anyway, which filled the send queue of 32 MiB with expired attempts. A slow link caused the same with 5,000 calls.
- **Fix:** An attempt starts only if fewer than 128 are unanswered after their deadlines, for each second until its own and with at least 128. Counting the other unanswered attempts too caused hang-141.
  The limit is an atomic counter. An attempt beyond it is not sent, and waits for the retry budget like any other that is `overloaded`.
- **Cost:** Expired attempts delay or refuse the other calls of their `Client`. With `FailFast`, those return `ErrOverloaded`. `Producer` is unaffected.
- **What remains:** The bug stays open for a client that lacks CPU. On busy CPUs, `retried_backlog_never_drains` still had 179,000 calls pending, and 30,338 were acknowledged in a minute.
  In a profile of a draft of this fix, no mutex was contended: the calls' timers, errors and garbage collection took all of the client's 0.85 CPUs. Replies then probably wait for a CPU beyond the deadline. No run on idle CPUs was made.
  A next attempt could keep a late receipt for the retry of the same append.
- **Tests:** `TestAttemptLimitFollowsTheTimeoutAndTheExpiredAttempts`, and the case `retried_backlog_drains_on_slow_link`, which needs little CPU.
