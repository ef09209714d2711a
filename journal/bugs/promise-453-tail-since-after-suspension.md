# promise-453: `tail --since FUTURE` exited after its own suspension

- **Found by:** An independent model tester.
- **Symptom:** After SIGSTOP for 18 s and SIGCONT, the command exited with `context deadline exceeded` in a healthy cluster.
- **Cause:** The deadline of the long poll in `waitForStart` expired during the suspension, and that error was final.
- **Fix:** A read that timed out before any retry is repeated once.
- **Cost:** If a single attempt takes the whole timeout, as with silent servers, the wait fails after two timeouts instead of one.
- **Tests:** `TestWaitForOffsetRepeatsAReadThatTimedOutWithoutARetry`, and the case `tail_since_future_exits_after_suspension`.
