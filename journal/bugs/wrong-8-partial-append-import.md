# An import stored part of an atomic append

- **Found by:** An independent model tester.
- **Symptom:** After an interrupted copy of one topic, or an export with `--limit`, the target had some of an append's events under its request ID. The whole append then conflicted for ever.
- **Cause:** An export did not say where an append ends, so the end of the input counted as its end. A filtered page can also end inside an append.
- **Fix:** `read --format jsonl` prints `append_index` and `append_count` for appends of several events, and the import refuses an incomplete one. Withholding a page's last append in `read` would not have covered `--limit`, `--from`, filters or a cut file.
- **Cost:** Filtered pages carry the position from wire version 3, about 3 bytes for each such event. `append` of earlier releases refuses the new fields. Their exports still import, without this check, because they lack the information.
- **Tests:** `TestImportRebuildsAppends`, `TestAppendCopiesTheOutputOfReadToAnotherCluster`, `TestBatchReturnsAnyRangeOfItsEvents` and the two cases of wrong-8.
