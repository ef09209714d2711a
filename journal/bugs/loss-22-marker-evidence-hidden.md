# A loss that the marker proved was forgotten

**Found by** an independent model tester, twice.

**Symptom.** A killed voter's last batch was damaged, which its freshness marker proves. It nevertheless asked for `--attest-not-restored`, and the attestation lost the event.
Three such voters resumed with a shorter log by themselves.

**Causes.**

1. The removal of an archived segment raises the state's counter without a marker update. `assessFreshness` took any higher counter for a disk that had run on another host, and ignored the marker.
2. The first write of an unverified voter removed the marker before it stored `HasLostData`. A failure or a kill in between left no evidence.

**Fix.** The marker is set aside only if the log was truncated since, or starts after the marker's tip, and damage beyond that tip still counts. The marker is removed only after the
state that records the loss is durable, and no marker covers such a state.

**Cost.** None.

**Tests.** `TestRemovalOfASegmentHidesNoLoss`, `TestMarkerOutlivesTheWriteOfTheLossThatItProves`, `TestTruncationOnAnotherHostIsNoLoss`, and the cases `segment_removal_hides_known_loss_from_attestation`,
`segment_removal_hides_three_known_losses` and `failed_state_write_hides_known_loss_from_attestation`.
