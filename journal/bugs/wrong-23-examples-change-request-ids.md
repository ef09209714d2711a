# Two examples depended on request IDs that had been changed

- **Found by:** An independent model tester.
- **Symptom:** The Go uploader stored a Windows-1252 file under garbled IDs, and the corrected file again. The erasure example could not read a customer after one ID that ended with a CR, or after a copy with `--request-id`.
- **Cause:** `encoding/json` replaces invalid UTF-8 silently. The erasure example authenticated the ID as it was given, and decrypted with the stored one, which HTTP trims and a copy replaces.
- **Fix:** The uploader refuses invalid text. The erasure example stores the authenticated text in the event's data.
- **Cost:** None. Events that the earlier example wrote stay readable.
- **Tests:** The cases of wrong-23, and `erasure_example_reads_restored_and_copied_log`.
