# promise-284: A tail with a short timeout exits beside silent voters (open)

- **Found by:** An independent model tester.
- **Symptom:** `tail --key K --timeout 3s` exited 21 s after three voters were paused, although four other members answered.
- **Cause:** From reading: the race of connections starts with a silent member, and its delay before the next can exceed the timeout, so no answer renews the deadline.
- **Fix:** None was attempted.
- **Cost:** None.
- **Tests:** `key_tail_with_short_timeout_exits_beside_paused_voters`, which is expected to fail. It depends on the order of the candidates.
