# loss-221: `restore` did not fill a gap from two ancestors

- **Found by:** A model, from a lead of an independent model tester.
- **Symptom:** A was restored as B, and B as C. A's last object and B's first were lost, and a directory of each had their events. `restore` of C advised an `--end-offset` that kept 10 of 60 events.
- **Cause:** The fix of [loss-33](loss-33-source-of-ancestor.md) used a directory only if it covered the whole gap.
- **Fix:** The checksum of the batch after a gap proves every consecutive batch before it. `restore` uses those from any directory, and repeats that for the shorter gap. Batches that no later one proves stay unused.
- **Cost:** Up to two reads of each such directory for each part of a gap.
- **Tests:** `TestDirectoriesOfTwoAncestorsShareAGap`, and the case `restore_cannot_fill_gap_from_two_ancestors`.
