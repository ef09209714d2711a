# `append` stored a JSON array as one event if its pipe closed late

- **Found by:** An independent model tester.
- **Symptom:** The array was refused only if the input ended within 1 s.
- **Cause:** A timer stored a first line that is an array, so that a stream of arrays would not wait for its second line.
- **Fix:** The timer is removed: such a line waits for a second line or the end. The test that required the timer is replaced, because it required the bug.
- **Cost:** The first event of a stream of arrays waits for the second, unless `--input-format raw` is set.
- **Tests:** `TestJSONArrayIsRefusedWhenItsPipeClosesLate`.
