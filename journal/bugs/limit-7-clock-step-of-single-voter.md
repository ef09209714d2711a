# A single voter's clock step put timestamps in the future

This entry describes v0.3.0. [A later change](../decisions/latest-time-of-a-batch.md) closed the bug.

- **Found by:** An independent model tester.
- **Symptom:** The clock was a year ahead for one append. All later events had that timestamp.
- **Cause:** A single voter followed its clock at once, and timestamps never decrease.
- **Fix:** Partial, so the bug stays open. After a forward step of over 30 days, the voter warns and continues from its previous reading for 10 minutes, unless that reading was behind the log. If the step was a correction, this prolongs an error that the timestamps already had.
- **What remains:** A smaller step, one that lasts longer, and a clock that is ahead at the start. The voter sees the same readings when a virtual machine resumes after a weekend, or starts after a long stop, and must then follow the clock or hide new events from `since`. Waiting instead of stamping only postpones that choice, and would stop appends after every resume.
- **Cost:** A machine that resumes after over 30 days stamps events with its earlier time for 10 minutes, or until the voter restarts.
- **Tests:** `TestSingleVoterDelaysOnlyALargeForwardStep` and the case `single_voter_time_stays_in_future` pass. `single_voter_follows_clock_step_of_a_week` shows what remains.
