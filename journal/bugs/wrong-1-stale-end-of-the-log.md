# A reader stopped at a stale end of the log

- **Found by:** An independent model tester.
- **Symptom:** With no fault, `kcat -e` omitted 110 of 130 acknowledged records, and `read --consistency follower` through a gateway 50,000 of 150,000. Both exited with 0.
- **Cause:** A gateway without a feed renewed its end of the log only for a short page, so a full page carried the end of its previous read. A Fetch also derived the high watermark from the member's own end, which on a lagging follower marked partitions as complete.
- **Fix:** A gateway's follower read confirms an end that is over 1 s old, and falls back to it only if the leader does not answer. A Fetch confirms the end after each seek and once a second. Without that confirmation it serves its records, with a high watermark above the consumer's position.
- **Cost:** One confirmation a second for each active Kafka connection and each gateway with readers. Without a quorum, a gateway's reader waits 250 ms and a Fetch 500 ms, once a second.
- **Tests:** `TestFullPageOfAGatewayHasARecentEndOffset`, `TestHighWatermarkMarksOnlyAConfirmedEnd`, and the bug's two cases.
