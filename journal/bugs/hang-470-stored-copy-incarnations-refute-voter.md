# hang-470: An intact voter is refuted by the incarnations that a copy gave its peers (open)

- **Found by:** The simulator, in one of 100,000 seeds.
- **Symptom:** Five voters made no progress after healing. The only one with the committed log stated that its directory came from a copy, and the other four waited for it.
- **Cause:** From the trace: while it recovered from a power cut, the voter stored the vector of a copy's directory, in which only its peers had new incarnations. One intact peer had missed the last election and two were rolled back, so a majority seemed never to have run with it. This is [hang-287](hang-287-superseded-directory-refuted.md) for a voter that is not superseded itself.
- **Fix:** None was tried. The fault is the product's, because no attestation removes this wait. A fix must weaken the refutation or change which incarnations a voter stores, and the last such exemption caused [loss-287](loss-287-superseded-copy-escapes-refutation.md).
- **Cost:** None.
- **Tests:** `TestIntactVoterThatStoredACopysIncarnationsIsRefuted`, which needs only one rollback, and seed 600024989. The seeds report this failure of the progress check as expected, under one limit with hang-287: after a misplaced directory and a rollback, no majority is verified, and an intact voter with the committed log and a copy's incarnation of an intact peer is refuted. It was not reproduced on real processes.
