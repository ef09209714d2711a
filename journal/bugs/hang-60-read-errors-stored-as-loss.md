# Read errors at start-up were stored as a loss

- **Found by:** An independent model tester.
- **Symptom:** After two failed reads at start-up, a single voter, or three of five, stayed stopped for good with intact disks, and asked for a restore.
- **Cause:** Since the fix of crash-7, an unreadable block at the end of the log counted as a known loss, which the first write stores and nothing but a recovery clears. Read errors of both state files always had the same effect.
- **Fix:** `voterstore.Open` fails if a block was unreadable and the disk would count as lost, or the log would be cut without the marker's proof that nothing acknowledged follows. It also fails if a read error leaves no copy of the state. The next start reads again.
- **Cost:** A permanently bad sector under the newest batches stops the voter at every start until its disk is replaced, as it did before the fix of crash-7. That is hang-62, which was fixed later for a voter beside a serving majority. So do bad sectors under both state files, and one in the log of a disk with another loss. To recover from peers instead, a voter would have to hold the loss in memory, and change neither its marker, its state nor its log until a trusted majority has replaced the batches. That was not attempted.
- **Tests:** `TestReadErrorsAtOpenAreNoLoss`, and the case `read_errors_at_start_stop_cluster_for_good`.
