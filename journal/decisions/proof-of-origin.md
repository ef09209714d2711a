# Directories of clones that have no epoch

[The audit of recovery](../bugs/audit-of-recovery.md) left the only open loss of data, and a wait in 1% of the simulator's seeds. Both came from a clone's directory that has no epoch of the clone.
Adding the audit's rules to the model found a third bug of that kind.

## loss-954: the clone ran below feature level 4

Its directory can have a later term than the original's last batch. If no intact disk records a commit that the clone lacks, that log wins after a power cut.

| Option | Result |
|---|---|
| Store epochs below level 4 in a second file | It misses every clone that ran v0.3.0, which is the likely one. Argued. |
| Count peers that have reached the log's last term, or voted for its leader | The original can reach the same term by itself. Argued. |
| Ask whether peers know the directory's own incarnation | A second directory of the clone teaches them that. Argued. |
| Refuse only a log that discards a peer's batch | An idle original would adopt the clone's events. Argued. |
| v0.3.0's provenance, refutation and quarantine | 211 lines beside the epochs, and its waits applied to every cluster (hang-18). |
| v0.3.0's two comparisons, as another way to pass the epoch's confirmation | Chosen. An unconfirmed voter already merges nothing, so the evidence survives restarts without a quarantine. |

A peer with a committed assignment is always a witness, so a cluster that has worked at level 4 never waits for this proof.

What failed on the way:

- **Only empty directories counted as lost.** Below level 4 a wiped voter takes a generation at once, and no longer looks empty. Six of 1,500 seeds stalled. Messages now state a known loss by itself,
  because the older flag also covers a supersession, which a clone can cause.
- **Any recent message counted.** In seed 900 a clone's directory was confirmed by one peer of three, apparently by a delayed message from its time as a lost disk. The proof now uses the epoch's rounds.
  Only a peer with wire version 3, which answers no query, is believed in any message.
- **A clone with a shorter log was confirmed,** and its incarnations made all voters look lost (seed 664). A witness must now have reached the incarnation that the directory has for it.
  That stalled seed 3999 at level 4, where a false supersession is harmless, so it applies there only to generations.

**What remains is a wait.** [hang-18](../bugs/hang-18-unproven-origin.md) has two histories with equal disks, of which one needs the directory's log and the other must not get it. Neither uses an epoch, so that proof holds
below level 4. The rule waits in more histories than those two: whenever the last term is on at most two disks, and some peer has another incarnation than the directory remembers. v0.3.0 waited there too.

The seeds now draw such clones. Theirs take no new generation, because the fault budget counts each generation that another directory took as a lost disk.

## hang-955: the clone's cold start was interrupted

The directory has a true epoch, and incarnations above those of all voters. Each voter then counted as rolled back, and three lost disks stop the cluster.

That stop protects no promise. It only notices more losses than the promises allow. Its evidence was wrong, though: an incarnation proves a rollback only if the voter worked under it.
Each voter now stores the highest number under which it has heard each peer verified, and only such a number makes a superseded voter count as lost. A directory that hears a verified voter in a clone takes the clone's epoch first.

| Rejected, by argument | Why |
|---|---|
| Two peers must state the higher incarnation | It spreads through every vector at once. |
| A superseded voter counts only if its log is behind | One uncommitted batch makes four logs behind. |
| A bit on the incarnation | The next reboot overwrites the evidence. |

The cost is one state write on each peer for each recovery, and 1 to 5 bytes in each message. Three rollbacks now go unnoticed if the other two voters lost power between a report and the end of that recovery.
Those two disks equal two directories of an interrupted clone, which the promises cover.

## loss-1240: a cold start spread the clone's epoch

The fix of loss-951 dropped unproven epochs only beside three trusted peers. In a cold start, every voter merged the list of the directory that had reported in the clone, and a second directory of that clone then had four witnesses.
A voter now keeps an epoch only if a trusted voter or a majority lists it, or a reporter has it. That replaces the earlier rule. The model finds the old behaviour, and so does a script with the planted bug.

## The image beside an attested majority

It stays. The proof in the audit holds, and the model has it as the only state in which an intact voter lacks witnesses. Continuing there would bring loss-950 back.

## Two tests that failed on a slower machine

Neither failed in 22 and 20 runs on one or two CPUs, some beside four busy loops. Both failed with 30 ms added to each sync, on a busy machine. CI kept no log, so these causes are likely, not certain.

- `checkpoint_during_dns_outage_drops_running_voter` gave four voters 30 s to archive and remove 96 MB in segments of 1 MiB. It now appends 35 MB, and its timeout applies to each step of the removal.
- `TestLaggingVoterKeepsEventsThatTheArchiveHasLost` killed a voter as soon as that was ready. Its log then ended at offset 103 of 106, and `restore` rightly reported that the log had continued. The test now waits for the disk.

## Seeds

On the final code, seeds 20,001 to 23,200 ran with and without an archive, and none of the 6,400 failed. Ten needed a remedy below level 4, and two the wipe of an image.
None needed an attestation after an interrupted clone, which 200 of 17,500 did before. The simulator now gives a remedy only 10 s after the faults end.
