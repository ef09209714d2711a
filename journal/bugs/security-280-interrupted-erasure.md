# security-280: An interrupted erasure left most of the key

- **Found by:** An independent model tester, by reading.
- **Symptom:** The example's `erase` was killed between its write and its truncation. The file kept 58 of the keys' 64 bytes, and had the length of valid keys.
- **Cause:** The marker overwrote only its own six bytes.
- **Fix:** The write covers both keys, and a file that starts with the marker is erased.
- **Cost:** None.
- **Tests:** The case `interrupted_erasure_leaves_part_of_key`.
