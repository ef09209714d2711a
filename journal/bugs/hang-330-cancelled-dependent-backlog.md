# A backlog of cancelled `AppendAfter` calls does not drain on a slow link

- **Found by:** A review of the fix of hang-320. A variant of the case of [hang-163](hang-163-cancelled-backlog.md) confirmed it. v0.2.0 has no limit for these calls either.
- **Symptom:** After a pause of the voters, about 5,200 events stayed pending in each of three runs. Fewer than 90 were acknowledged in the 45 s after the load had ended.
  The same load drains if the calls have a deadline or no predecessor.
- **Cause:** A cancelled attempt with a predecessor does not count towards the limit of unanswered attempts, so the retries keep the link saturated.
  The client cannot tell an attempt that is queued on the path from one that the leader holds for its predecessor.
- **Fix:** [One sender](../decisions/client-sender.md) replaced the limit. Counting those attempts in it had caused hang-320, which stopped a client's other appends on a healthy cluster.
- **Tests:** The case `cancelled_dependent_backlog_never_drains`.
