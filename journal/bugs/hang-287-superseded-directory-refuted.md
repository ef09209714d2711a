# hang-287: An intact directory is refuted by incarnations that a copy gave it (open)

- **Found by:** The simulator's seeds in CI.
- **Symptom:** Three voters made no progress after healing. The only one with the log stated that its directory came from a copy, and advised an empty one.
- **Cause:** From the trace: a copy's directory had superseded the running voter, which stored the copy's incarnations. One peer lagged and the other was rolled back, so after a power cut both seemed never to have run with it.
- **Fix:** Exempting superseded directories from the first refutation ended the wait. It caused [loss-287](loss-287-superseded-copy-escapes-refutation.md), and was undone.
- **Cost:** None.
- **Tests:** Seed 531038662. The seeds report this one failure of the progress check as expected, at most twice and once more for each 20,000 seeds: after a misplaced directory, no majority is verified, and a superseded voter with the committed log is refuted. It was not reproduced on real processes.
