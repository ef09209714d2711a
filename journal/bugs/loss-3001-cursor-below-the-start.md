# A cursor that was created below the start protected nothing

- **Found by:** An independent model tester.
- **Symptom:** After any trim, the next one deleted the unread events of a cursor at offset 0, and listed no cursor.
- **Cause:** `ListPassedCursors` took every cursor below the start for one that a trim had passed.
- **Fix:** From feature level 5, a trim marks the cursors that it passes, and only that mark ends the protection. The rise to level 5 marks only those that the last trim named. See [the decision](../decisions/stated-trims.md).
- **Rejected:** Comparing the cursor's version with the trim's index. A trim that removes nothing of a partition would then unprotect its cursors.
- **Tests:** `TestTrimsOfLevel5KnowWhatEachReaderLoses`, `TestRiseToLevel5ProtectsCursorsBelowTheStart`, and the case `trim_passes_new_cursor_of_topic_reader`.
