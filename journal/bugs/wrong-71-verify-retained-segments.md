# wrong-71: `verify` ignored retained segments

- **Found by:** An independent model tester.
- **Symptom:** A flipped bit in `retained/`, which can hold the last copy of an event, gave `result intact`.
- **Cause:** `verify` read only `log/`.
- **Fix:** It verifies each retained directory too. Files that are derived or advisory, such as the key index, are still not checked.
- **Cost:** None.
- **Tests:** `verify_ignores_damaged_retained_segment`.
