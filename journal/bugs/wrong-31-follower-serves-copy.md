# wrong-31: A restarted follower serves a copy (open)

- **Found by:** An independent model tester.
- **Symptom:** It serves a copy that has its cache's last batch, while only the copy's `--join` address has answered.
- **Cause and fix:** See [loss-25](loss-25-wrong-31-provisional-selection.md), which covers this bug too.
- **Tests:** The cases of this ID in `bugs.txt`.
