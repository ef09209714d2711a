# promise-284: A tail with a short timeout exits beside silent voters

- **Found by:** An independent model tester.
- **Symptom:** `tail --key K --timeout 3s` exited 21 s after three voters were paused, although four other members answered.
- **Cause:** A member that has answered `lagging` repeatedly is dialled up to 4 s after the preceding candidate ([hang-96](hang-96-fast-lagging-server-wins-every-race.md)). If that candidate was silent, no answer renewed the deadline in time.
- **Fix:** That delay is at most half of the time until the deadline.
- **Cost:** With under 8 s left, a slow server whose handshake needs over half of that time loses the race against a fast one that lags.
- **Tests:** `TestLaggingServerIsDialedBeforeAShortDeadline`, and the case `key_tail_with_short_timeout_exits_beside_paused_voters`.
