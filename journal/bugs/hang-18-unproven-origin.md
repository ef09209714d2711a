# Intact voters can be taken for a copy's

**Found by** an independent model tester. It is open.

D and E miss an election, C is rolled back across it, and all reboot. A and B then ask for `--take-over`, because they cannot show that their directories are not from a copy of the cluster.
It needs no lost disk either: a new leader stores its first batch alone and stops, another voter recovers, and all reboot before the next election.

**No rule removes every such wait.** `TestOneRollbackIsIndistinguishableFromTwoCopiedDirectories` runs two histories in the model, and requires that all five disks are equal at their ends:

| | Steps | Lost disks | Committed at index 2 |
|---|---|---|---|
| 1 | The leader C stores x alone, and an image of it is taken. A is elected, and commits y on A, B and C. Those three reboot, are attested, and elect A again. C returns from the image. | C | y |
| 2 | A copy of A, B and C is attested, and elects A twice. In the original, C commits x on A, B and C, and a campaign of A fails. A and B return with the copy's directories. | A, B | x |

Resuming with the longest log loses x in the second history, and resuming with C's loses y in the first. Addresses or a host identity would tell them apart only if no copy ever runs at the same addresses or on the same hosts, and a rehearsal does both.

**The listed case is narrower.** There, and in the variant without a lost disk, the waiting voter took no new incarnation, so its peers know the one that it has. A third proof of origin could use that, and was not written.
A voter that takes part in a fence stores the incarnations that it hears, a copy's included, so intact peers can come to know a copy's directory in the same way. The two existing proofs use only what a peer states of itself.
A sound rule needs a stored record of where each entry came from, and a model that includes copies.

**The remedy works.** The case `takeover_ends_waits_of_intact_voters` requires that the status names the cause, and that the takeovers resume the cluster with every event.
`TestTakeoverResumesALeaderThatMissedARecoveryAfterItsOnlyBatch` shows the variant without a lost disk.

**The simulator's progress check** grants this attestation only if a disk was lost, or if the voter lacks a peer's incarnation. It grants the takeover of a name only if that name had a lost disk or a second machine.
