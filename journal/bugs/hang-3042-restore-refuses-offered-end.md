# A restore refused an end that its plan offered

- **Found by:** An independent model tester.
- **Symptom:** The plan of a trimmed backup offered the last proven commit, and the restore at that offset failed.
- **Cause:** The voter's state, from which the restore starts, was beyond that offset. A state has only committed batches, so the plan was wrong to call the later events unproven.
- **Fix:** The state from which a restore starts proves its batches committed. An earlier `--end-offset` gets an error that names the end of that state. The plan of a trimmed log also reads the key versions of that state, because their damage made the same offer fail.
- **Rejected:** Restoring the earlier end. A state cannot be rolled back, and that end discards acknowledged events without listing a loss.
- **Tests:** The case `restore_of_trimmed_log_refuses_proven_end`. It used to require two different ends, and now restores each end that the plan offers.
