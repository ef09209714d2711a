# loss-449: A copy of a v0.2.0 directory lacks its last segment and the sparse index files (open)

- **Found by:** A model developer, as a variant of loss-441.
- **Symptom:** With the state files present, `verify` and `restore` accept the copy, unless a checkpoint is ahead of it. `restore` returned 56 of 107 acknowledged events.
- **Cause:** v0.2.0 does not record where its log ends.
- **Attempt:** The signs of loss-440 and loss-441 do not apply. The copy has exactly the files of an intact voter whose segment is nearly full, so any refusal would stop that restore too.
  A missing `sparse-index` directory is no sign either: some tools drop empty directories, and others create them first.
- **Tests:** `restore_accepts_previous_release_source_without_index_files`, which is expected to fail.
