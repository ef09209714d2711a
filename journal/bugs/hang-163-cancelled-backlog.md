# A backlog of cancelled calls did not drain on a slow link

[One sender](../decisions/client-sender.md) has since replaced the mechanism below, and its unit tests.

- **Found by:** An independent model tester.
- **Symptom:** About 5,400 events stayed pending 45 s after the load had ended. The application cancelled each call after 750 ms instead of giving it a deadline.
- **Cause:** The limit of [hang-3](hang-3-expired-attempts-sustain-a-backlog.md) counted only attempts that outlived a deadline. Such calls also had the default timeout of 30 s, and so a limit of 3,840.
- **Fix:** A cancelled attempt counts from the age of 500 ms until its result. 128 of them refuse the attempts of any call whose context can end, because no deadline states how long its caller waits.
  With that alone the backlog drained at about 110 appends a second. With the late receipts of hang-3, its 5,400 events took about 15 s.
- **Cost:** After many calls are cancelled in a stall, or on a path slower than 500 ms, other calls wait for those replies. With `FailFast` they return `ErrOverloaded`. Calls with `context.Background()` and `Producer` are unaffected.
- **Tests:** `TestCancelledBacklogRefusesOnlyCallsThatCanBeCancelled`, `TestCancelledAttemptsCountUntilTheirResults`, and the case `cancelled_backlog_drains_on_slow_link`.
