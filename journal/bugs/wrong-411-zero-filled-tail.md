# wrong-411: `verify` accepts a killed voter's copy that ends in zeros (open)

- **Found by:** A model, from reading.
- **Symptom:** A voter was killed right after 20 appends, and the last 10 were zeroed in a copy of its directory. `verify` exited with 0. After a clean stop, it exits with 1.
- **Cause:** Unused space in a segment is zeros. The end is recorded in another file only after 0.5 s without a write, at a clean stop and at the start of a segment.
- **Fix:** None can be made in `verify`: the copy has the files of an intact voter that was killed 10 appends earlier, or that lagged.
  The voter would have to sync a second file before each acknowledgement. That was not tried.
- **Tests:** `verify_accepts_zero_filled_tail`, which is expected to fail.
