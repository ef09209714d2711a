# hang-1901, hang-1902: Two waits beside two lost disks

Two of 100,000 simulator seeds made no progress after their faults ended. Neither broke a safety check.
The run had 40,000 plain seeds, 40,000 with an archive and 20,000 with conditions. Three quarters ran at `9e963cc1`, and the rest at `3dad8e58`.
Of the others, 112 needed the documented remedy for an unproven origin or a false supersession, and 22 the one for an image beside an attested majority.

A seed replays only at its commit:

```sh
go test ./internal/testing/sim -run 'TestSeeds$' -first-seed SEED -seeds 1
```

Both pass there with the fixes applied. Their schedules then differ from the first changed step on, so the scripted tests are the evidence. Each has a planted bug that undoes its fix.

## hang-1901: an outdated directory has an attested epoch that no peer knows

Seed 2000014660 at `9e963cc1`.

1. A, C and D resume on an attestation, and each takes an attested epoch of its own.
2. An earlier image of D runs at D's address. At the next cold start only A and C list D's epoch, and neither is trusted, so E3 drops it. Two directories that had reported in a clone would look the same.
3. The original D returns, B is wiped, and all lose power. A, C and E deny D's epoch, and they need its report.

A denied directory could already continue as an empty one, but only beside three trusted peers, and a power cut leaves none. Trust served to prove that the directory is a lost disk, and that the stated commit is this cluster's.
Three confirmed peers that have heard the slot verified under a higher number prove the same, and every message already carries that number. `mayLeaveEpoch` now accepts either proof.
The resulting disks were reachable before: by leaving the epoch beside trusted peers, just before the power cut.

| Rejected option | Why |
|---|---|
| E3 keeps an epoch that two voters list | Two directories that reported in a clone would make every voter a witness of it. |
| A voter lists its own nonce before its fence, or E3 counts empty directories as listers | Each covers only one kind of replacement directory, and changes the rule that keeps clones out. Neither was built. |
| Three denials suffice | Two intact voters beside an image of their attested majority would become lost disks. `TestDeniedDirectoryKeepsItsEpochUnlessItsSlotWasVerifiedLater` shows it. |

**What remains.** The directory still waits if its log is ahead of the peers' commit positions, or if fewer than three have heard its slot verified since. Its last batches may then be a clone's.
`quorlog status` says to empty it, and `TestImageWithADroppedEpochAndAnUnprovenBatchWaitsUntilItIsEmptied` runs that remedy. The simulator does not grant it, so a seed that ends there fails. We have no proof that no rule can remove this wait.

## hang-1902: only the former owner knows that its slot was assigned

Seed 2000015901 at `3dad8e58`. A's slot is assigned to another address, and voters lose power before their disks prove that commit. Only A's snapshot of the replicated state has it. C is wiped, B and E are verified, and D is not.
D needs a report from A's slot. At the old address, A completed its fence, applied the assignment, and was inert within milliseconds. At the new address it was inert too, because the peers still listed the old one.

We first thought that the peers must learn the assignment from A, which needs a new message. It is enough that A waits: `mergeAssignments` applies the record of the voter's own slot only under a leader that has committed in its term.
That leader knows of every committed assignment. A mere election is not enough, because the leader may need A's acknowledgement for its first commit.
This only delays a step, and safety never depended on the former owner's stopping. `TestFormerOwnerReportsUntilAPeerKnowsOfItsSuccessor` shows the wait without the fix.

A first version let A learn of its successor only from a peer's vector. A replaced voter then stayed ready after its assignment, and the case `voters_are_replaced_moved_and_renamed` failed.

A former owner that is already inert stays so if every peer that knew of the record then loses that knowledge. A restart makes it the owner again, until a leader commits.

After both fixes, 100,800 seeds passed at `57592234`: 40,200 plain ones, as many with an archive, and 20,400 with conditions. The fixes change the schedules, so those include the two numbers but not the two runs.
