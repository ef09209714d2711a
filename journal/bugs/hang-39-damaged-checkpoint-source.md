# A replacement copied a damaged index again and again

- **Found by:** An independent model tester.
- **Symptom:** An empty voter never became ready beside three healthy voters, because one bit had flipped in the request ID index of a fourth.
- **Cause:** Only the receiver verified a checkpoint. It removed the damaged run and fetched it again, which counted as progress, so it never tried another source. The source reads such a page only as the leader or in a merge.
- **Fix:** The source verifies each page that it sends. Damage ends the copy and starts a rebuild, during which the source offers no checkpoint. The receiver then tries the other voters, as after any failure of a source.
- **Cost:** One checksum and one copy for each page sent. A source of v0.2.0 or earlier still sends the damaged run until it is upgraded or stopped.
- **Tests:** `TestSourceStopsOfferingADamagedRun`, and the case `replacement_copies_damaged_index_for_ever`. `TestCheckpointCopyResumesAndRejectsDamage` now bypasses the source's check to test the receiver's.
