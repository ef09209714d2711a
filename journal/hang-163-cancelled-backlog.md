# hang-163: A backlog of cancelled calls does not drain on a slow link (open)

- **Found by:** An independent model tester.
- **Symptom:** About 5,400 events stayed pending 45 s after the load had ended.
- **Cause:** From reading, the client's limit counts only attempts that outlive a deadline, and not cancelled ones.
- **Fix:** None was attempted.
- **Cost:** None.
- **Tests:** `cancelled_backlog_drains_on_slow_link`, which is expected to fail.
