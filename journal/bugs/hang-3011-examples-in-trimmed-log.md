# The examples failed in a trimmed log

- **Found by:** An independent model tester.
- **Symptom:** No billing or refund example started. The refund example exited at a claim whose payment was trimmed, and stopped the retention while idle. The export to DuckDB failed too.
- **Cause:** They began at offset 0, and treated `trimmed` as fatal.
- **Fix:** They begin at the start of the log. The refund example escalates such a claim, and advances its cursor while idle. The export works because a read of a topic skips a trimmed range without its events.
- **Tests:** The cases `billing_examples_cannot_start_in_trimmed_log`, `refund_exits_at_claim_of_trimmed_payment` and `running_refund_example_stops_retention`.
