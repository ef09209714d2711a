# The Go client's check of its last append failed tails and reads

- **Found by:** An independent model tester.
- **Symptom:** A filtered tail ended with a decoding error when its client also appended. In an archive outage, a client whose last append was archived could not read.
- **Cause:** Both came with the fix of wrong-6. `checkPage` narrowed a filtered page to one offset, which makes its selection invalid, and the check's lookup needed the archive.
- **Fix:** A selection is searched instead of narrowed. The fix of hang-5 removed the need for the archive.
- **Cost:** None.
- **Tests:** The cases of hang-41.
