# A trim past a lost object led to no checkpoint

- **Found by:** An independent model tester.
- **Symptom:** The documented remedy for a lost object wrote no checkpoint, and a restore got 6 of 60 events.
- **Cause:** The writer always replayed from the previous checkpoint or the first batch, and so stopped at the lost object.
- **Fix:** If a batch before the voter's trim is damaged, the writer takes a copy of the voter's state, as it does for a lost one.
- **Tests:** The case `trim_past_lost_object_writes_no_checkpoint`.
