# Damage stayed listed after its read errors had ended

- **Found by:** An independent model tester.
- **Symptom:** One read during 3 s of I/O errors on all voters left events unreadable until a restart. No voter campaigned when the leader then died.
- **Cause:** Each voter listed the same range as damaged and refused to serve it, and only another member's copy could remove a range from the list. The fix of crash-7 extended that from sealed segments to the last one.
- **Fix:** If neither a peer nor the archive has the range, the voter reads it from its own disk again. Those batches take the path of any repair, which checks them against the checksum chain on both sides.
- **Cost:** The segment is rewritten although it was intact. Damage that no member can repair is read again at each attempt.
- **Tests:** `TestDamageOfATransientReadErrorIsRepairedWithoutPeers`, and the case `read_errors_in_last_segment_outlast_their_cause`.
