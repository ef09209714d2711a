# Cancelled `AppendAfter` calls stopped the other appends of a Go client

[One sender](../decisions/client-sender.md) has since replaced the mechanism below, and its unit tests.

- **Found by:** An independent model tester, in the fix of [hang-163](hang-163-cancelled-backlog.md).
- **Symptom:** On a healthy cluster, a caller cancelled 200 calls whose predecessor was never sent. The client then refused its other appends for 4.4 s.
- **Cause:** The leader holds such an attempt for its whole timeout. The client counted the missing replies as a queue on the path.
- **Fix:** A cancelled attempt with a predecessor does not count.
- **Cost:** As in v0.2.0, nothing limits a retried backlog of `AppendAfter` calls that are ended by cancellation instead of a deadline: [hang-330](hang-330-cancelled-dependent-backlog.md).
- **Tests:** `TestCancelledDependentsRefuseNoCall`, and the case `cancelled_dependents_block_go_client`.
