# A consumer that had lost nothing got `OFFSET_OUT_OF_RANGE`

- **Found by:** An independent model tester.
- **Symptom:** It reset to the end, and skipped records.
- **Cause:** A partition with a later record started where the log did, and not after its last removed record.
- **Fix:** The proposer searches the removed range backwards, and the trim's record states each partition's start. See [the decision](../decisions/stated-trims.md).
- **Tests:** `TestTrimsOfLevel5KnowWhatEachReaderLoses`, and the case `trim_puts_complete_consumer_out_of_range`.
