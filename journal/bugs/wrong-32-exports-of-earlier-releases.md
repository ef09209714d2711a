# Exports of earlier releases let an import split an append

This entry describes v0.3.0. [A later change](../decisions/exports-state-their-appends.md) closed the bug.

- **Found by:** An independent model tester.
- **Symptom:** `read --topic --limit 2` on a cluster of v0.2.0 exported half of an atomic append, and the import stored that half under its request ID.
- **Cause:** Filtered pages have no append positions below wire version 3, and the earlier command prints none.
- **Fix:** Partial, so the bug stays open. For a filtered page from an earlier member, `read` and `tail` with `--format jsonl` take the positions from unfiltered follower reads of the same offsets.
  A token that is limited to topics may not read unfiltered. Its lines get `append_position_unknown`, and the import refuses them without `--request-id`.
  A lookup of each request ID would avoid that refusal, but makes every such read depend on a quorum, and fails for a token with a request ID prefix.
- **What remains:** A file from the earlier command that was cut after two of four events is byte for byte the whole export of an append of two, so no import can tell them apart, and refusing both would refuse every earlier export.
- **Cost:** On an earlier member, one more read for each 1,000 offsets that have a match. The Go client's `Page` has `LacksAppendPositions`. A whole export by a limited token from an earlier member is refused too.
- **Tests:** `TestImportRebuildsAppends` and the cases `filtered_export_from_previous_release_splits_append` and `limited_export_from_previous_release_splits_append` pass. `export_by_previous_command_splits_append` shows what remains.
