# A backlog that was retried with short deadlines never drained

[One sender](../decisions/client-sender.md) has since replaced the mechanism below, and its unit tests.

- **Found by:** An independent model tester.
- **Symptom:** After an outage of 5 s, a Go client with 200,000 calls that retried with deadlines of 750 ms got almost nothing acknowledged for a minute, beside idle members.
- **Cause:** Nothing bounded the attempts in progress. A goroutine profile had 193,000 calls waiting for the session's mutex, which the receiving goroutine needs for each reply.
  They expired there and were sent anyway, which filled the send queue of 32 MiB with expired attempts. A slow link caused the same with 5,000 calls.
- **Fix:** An attempt starts only if fewer than 128 are unanswered after their deadlines, for each second until its own and with at least 128. Counting the other unanswered attempts too caused hang-141.
  The limit is an atomic counter. An attempt beyond it is not sent, and waits for the retry budget like any other that is `overloaded`.
  A client that lacks CPU reads no reply within the deadline, whatever it sends. So while 128 attempts are unanswered without a caller, their receipts are kept for up to 30 s.
  The next call with the same request ID, predecessor and events takes its receipt as a duplicate, and sends nothing.
- **Cost:** Expired attempts delay or refuse the other calls of their `Client`. With `FailFast`, those return `ErrOverloaded`. `Producer` is unaffected. At most 131,072 receipts are kept, of about 200 bytes and a request ID each.
- **What remains:** The bug stays open for a client that is far short of CPU. With one thread and 80,000 calls, 560 were acknowledged in 35 s without the late receipts. With them, 1,700 to 17,000 were in four runs, and all within 18 s in a fifth.
  On a machine with eight times as many runnable threads as CPUs, `retried_backlog_never_drains` still had 123,000 calls pending after a minute. The calls' timers, errors and garbage collection take the client's CPU.
  Two causes remain. The client's writes wait so long that the gateway refuses most attempts as stale, and at times it sends nothing for over 10 s, probably because no handshake completes. Flushing on the caller's goroutine did not help.
- **Tests:** `TestAttemptLimitFollowsTheTimeoutAndTheExpiredAttempts`, `TestLateReceiptAnswersOnlyOneIdenticalRetry`, and the case `retried_backlog_drains_on_slow_link`, which needs little CPU.

With one sender, `retried_backlog_never_drains` passed three of three runs, two of them with all processes on two CPUs of a busy machine. It was not repeated with eight times as many runnable threads as CPUs, so the bug stays listed.
