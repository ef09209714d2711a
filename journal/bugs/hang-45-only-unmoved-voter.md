# hang-45: A gateway rejected the only voter that had not moved

- **Found by:** An independent model tester.
- **Symptom:** A gateway that had started without a leader rejected the cluster after all voters but one had moved.
- **Cause and fix:** See [hang-44](hang-44-first-leader-after-move.md), which covers this bug too.
- **Tests:** The cases of this ID in `bugs.txt`.
