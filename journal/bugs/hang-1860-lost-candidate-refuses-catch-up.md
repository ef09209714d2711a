# hang-1860: A candidate that cannot hear the winner stops copying the log

- **Found by:** The case `single_faults`, in the fault `line`, where each voter reaches only its neighbors.
- **Symptom:** After the election, one voter answered reads with `lagging` and the same end offset until the partition healed. Its appends succeeded through another voter.
- **Cause:** Two voters campaigned in one term, and the loser had no link to the winner. Only the winner's message or a new term ended a candidacy, and the voters between them refused a new election.
  `InstallCommitted` refuses batches during a candidacy, so the catch-up never advanced. The condition is as old as the Raft core.
- **Fix:** A candidate ends its campaign once a trusted peer has committed a batch of that term, which proves that another voter won. It keeps its vote, so it only stops counting votes and asking for them.
- **Rejected:** Ending the campaign at any installed batch. A batch of an earlier term proves no defeat, and that candidate may be the only voter that can win.
- **Evidence:** The failed run kept no logs of its members, and 14 repetitions of the fault had no second candidate. With 35 ms of delay on each packet, and a pause of the middle voter, two voters do campaign in one term.
  Without the fix, the loser then answered `lagging`. With it, the losers of two such elections served reads.
- **Test:** `TestCandidateThatIsCutFromTheWinnerCopiesCommittedBatches`, which fails without the fix.
