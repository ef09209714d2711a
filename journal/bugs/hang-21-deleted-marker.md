# hang-21: A deleted marker turned a restart into a reboot

- **Found by:** An independent model tester.
- **Symptom:** After the user's files in `/dev/shm` were deleted, as logind does at a logout, three restarted voters waited for the missing ones.
- **Cause:** A running voter kept writing to the unlinked file.
- **Fix:** The voter checks the file's link count twice a second and when it stops, and writes the marker again. Anyone can create a directory in `/dev/shm`, so the default directory passes the same check of its owner as at the start. A failure is logged, and does not stop the voter. A marker that is deleted while its voter is stopped cannot be told from a reboot.
- **Cost:** Two `fstat` calls a second.
- **Tests:** `removed_shm_markers_stop_restarted_voters`, `TestDeletedMarkerIsRecreatedOnlyInAPreparedDirectory`.
