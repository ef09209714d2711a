# hang-920: A franz-go group consumer resumes late after an outage (open)

- **Found by:** `random_faults`, once, while the hypervisor took about a third of the CPU time.
- **Symptom:** After two losses of the quorum that lasted 19 s together, both consumers of one group received nothing for the 36 s until the check gave up. They reported no error after the first.
  Thirteen further runs passed. Ten of them had mostly outages and twelve groups, whose slowest consumer resumed 12 s after healing.
- **Cause:** Not confirmed, because that run kept no logs. In a later run, franz-go's debug log showed the same silence for 8 s after the outage. The consumer had queued its automatic commits during the outage,
  and joined only after it had sent them one by one. The coordinator took up to 0.45 s to refuse each with `UNKNOWN_MEMBER_ID`, which needs a leader read.
- **Fix:** None was tried. A coordinator could remember the member IDs that it has refused, and refuse them again without a read.
- **Tests:** None reproduces it. `random_faults` must still pass, and reports it as `recovery: reader is stuck`.
