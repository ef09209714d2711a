# A trim deleted a rehearsal's objects between its check and its formation

- **Found by:** The author of the fix of loss-3035, as its remainder.
- **Symptom:** `cluster create` succeeded, and the new cluster could not serve its first events.
- **Cause:** The parent's deleter sees a cluster only once that has written to the archive, and the check came before that.
- **Fix:** In the command's last request, the new leader writes its registration and then checks again. The deleter writes its expiry and then surveys, so at least one of the two sees the other. The command fails until it gets `--accept-loss`.
- **Rejected:** Refusing a rehearsal's writes until then, as a successor's are. A rehearsal may have no write access to the archive, and takes nothing from its parent.
- **Tests:** The case `trim_overtakes_formation_of_rehearsal`.
