# One append made `cluster create` succeed on a rehearsal without its first events

- **Found by:** The author of the fix of loss-3480, as its remainder.
- **Symptom:** `cluster create` failed, because production had deleted the rehearsal's first objects. The rehearsal acknowledged an append, and the repeated command then exited with 0.
- **Cause:** The check ran only in the process that had formed the cluster, and only without own events. That was to keep a later expiry, which deletes nothing, from failing the command.
- **Fix:** The other repeats now check whether the first object is missing, which no later expiry causes.
- **Unchanged:** Such a rehearsal accepts appends. It stores them, and takes nothing from its parent.
- **Cost:** A repeated `cluster create` on a rehearsal reads the archive once for each leader, and fails while that is unreachable. After `--accept-loss`, a repeat can need that flag again.
- **Test:** The case `append_hides_deleted_objects_of_rehearsal`.
