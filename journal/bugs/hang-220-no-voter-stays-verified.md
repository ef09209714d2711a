# hang-220: A gateway rejects single moves after one voter has missed every other voter's recovery (open)

- **Found by:** A model, during the fix of [hang-162](hang-162-single-moves-after-a-relocation.md).
- **Symptom:** As in hang-162, if every other voter moved or rebooted while one was down.
- **Cause:** That voter sees new incarnations at mostly new addresses, exactly as a voter that starts late in a copy does. It keeps all former addresses.
- **Fix:** None. A gateway could ignore former addresses that are in use, if most voters state none. That admits a copy of an older snapshot that has the two unmoved addresses and three replaced disks, whose reports are the same.
  The rule was not built, because that copy would take appends.
- **Tests:** `gateway_rejects_moves_after_all_voters_rebooted`, which is expected to fail.
