# Other events got a duplicate's receipt

- **Found by:** An independent model tester.
- **Symptom:** Two appends had one request ID and different amounts. The second got the receipt of the first instead of `request_id_conflict`.
- **Cause:** The leader compared the XXH3 in the batch's directory. A payload that repeats 8 bytes of that hash's public secret makes it ignore the next 8.
- **Fix:** The leader compares a SipHash of the payloads, with a random key that never leaves its process, so different events match with probability 2^-64 whoever chose them. For a stored append it computes that from the batch which confirms the index's hit, so it reads nothing more, from the archive either, and the logs of earlier releases are covered. A stronger hash in the directory would have covered only new batches, and 64 bits without a key still allow collisions. The directory keeps its XXH3, which leaders of earlier releases use.
- **Cost:** A lookup of an old request ID decompresses its batch, at most four at once. Resends in random order, which share no batch, fell from 11,700 to 3,800 a second (`BacklogNeighbour/local/resends-alone`, one run each on a busy machine). `BenchmarkAppend` did not change beyond its noise. No format changes.
- **Tests:** `TestEventsWithEqualContentHashesConflict` and the case `colliding_content_gets_duplicate_receipt`.
