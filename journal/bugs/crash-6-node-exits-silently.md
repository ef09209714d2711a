# The Node examples exited with 13 and no message

- **Found by:** An independent model tester.
- **Symptom:** It happened when the first connection was accepted and closed at once, as by a proxy whose gateway is down.
- **Cause:** Node 20's `fetch` never settles then, and the timer of `AbortSignal.timeout` does not keep the process alive.
- **Fix:** An ordinary timer aborts the request, which is then retried through the next member.
- **Cost:** That retry comes after the timeout of 30 s.
- **Tests:** The case `node_depot_exits_silently_after_closed_connection`.
