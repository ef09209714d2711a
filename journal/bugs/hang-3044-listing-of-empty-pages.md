# hang-3044: delete markers stopped deletions, and one 503 ended a restore

An independent model tester found it at `26864944`. A versioned bucket answers with empty pages while it skips delete markers. Only a key counted as progress, so the listing timed out. A directory bucket refuses the `start-after` with which a listing resumed.

The fix of [wrong-3038](wrong-3038-listing-resumes-after-a-key.md) removes both causes.

Tests: `trim_stops_deleting_behind_delete_markers`, `restore_sends_start_after_to_directory_bucket`.
