# A failed write of `synced` hid a lost segment

- **Found by:** An independent model tester.
- **Symptom:** The voter kept acknowledging, and a copy without its last segment passed `verify`.
- **Cause:** The fix of loss-35 ignored the error of that write.
- **Fix:** Unless the stored record already shows the last segment, the error fails `Apply`, so the voter exits before it acknowledges. If the file cannot be created on a full disk, the write is repeated.
- **What failed:** Returning the error unwrapped. `TestFailureAtEveryOperationIsPermanent` showed that a sync that fails with ENOSPC was then repeated.
- **Tests:** The case `failed_write_of_synced_hides_lost_segment`.
