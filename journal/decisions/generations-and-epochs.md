# Generations and the cold-start epoch replace takeovers and proofs of origin

## The problem

Raft's recovery had to guess what an operator had done. It inferred a replacement from the step between two incarnation numbers (2^32 for an empty disk, 2^16 for another address),
a duplicate from timers, and a directory of a copied cluster from how logs and vectors compared. Each guess has two histories with equal inputs. The model even had two tests that
built such pairs, for hang-18 and hang-19. Every fix therefore added a question for the operator: there were four attestations and 19 wait reasons, and the seeds tolerated two stalls
(hang-287 and hang-470).

## What was built

Two facts are now recorded instead. [docs/safety.md](../../docs/safety.md) has the rules.

- A committed **assignment** gives a slot's next generation to one directory at one address.
- A cold start leaves an **epoch** on all voters, so a directory from a clone lacks witnesses.

They replace takeovers, retirement, name ownership, the rules R10 to R12, refutation, proofs of origin and quarantine.

## Options

| Question | Rejected | Chosen, and why |
|---|---|---|
| How does a learner hear of its assignment? | From its own replicated state. A wiped voter would have to copy the whole log before it could fence, and the state of an unfenced voter may be a clone's. | From vectors. An assignment is number 0 of its generation, with the directory ID as the nonce. The slot's address then needs no second table, and old directories own their slots without a migration. |
| On what is a record conditional? | The slot's previous generation. Three concurrent assignments each see three other verified voters, all commit, and two owners remain, which can never commit again. | The sum of all slots' generations, so each plan has seen every earlier record. |
| How does the leader learn a directory ID? | A field on every message. A delayed message would get a dead directory assigned. | An invitation that carries its send time, for operators' and automatic assignments and for the first records alike. |
| What is the first epoch? | A random one in the record of level 4. After a power cut only the leader may have stored it, and it has no witness. | A constant that every voter knows. The cost: a clone that ran below level 4 is caught only by the comparison of logs. |
| What does an unconfirmed voter send? | Ordinary messages with 96 epochs and a flag, as the prototype did | Only a query and a reply, without a vector. Heartbeats grow by at most 10 bytes. |
| Does an attestation confirm an epoch? | Yes, as in the prototype | No. Three intact voters are each other's witnesses, so a true attestation never needs that. |
| Can the logs alone reveal a clone? | A prototype that only compared logs adopted a clone's events in 2 of 1,295 seeds. Without any rule, 265 of 563 seeds stalled. | The epoch |

## What failed

- **Eviction in arrival order.** The first list of known epochs moved each merged entry to the front. With full lists, one entry that a reporter had and this voter had evicted pushed out another,
  which came back from the next report, and so on until a new epoch was lost. A script that reboots all voters until an old epoch is evicted stopped after 34 cold starts, with two intact voters denied. Lists are now interleaved by age.
- **An exact match of the learner's incarnation.** The leader first required that a learner state the incarnation in the leader's vector. In seed 2123 the learner had heard of an abandoned higher one, and was never assigned.
- **Epochs only from fences.** In seed 4954 a second process at a voter's address reported to a cold start. The owner returned with its marker, never stored that epoch, and was no witness after the next loss. Voters now also store the epochs that trusted peers state.
- **Inheriting the epoch at the end of the fence.** A voter can copy committed batches before its fence, and would hold a clone's batches under a true epoch. It now takes the epoch of the first trusted peer that it hears.
- **Answering every process that fails the dial check.** A clone would have sent its vector to a voter of the original that dialed a stale IP address. Only a sender with a lower generation or another address gets an answer.
- **Merging no invitation at a verified voter.** A former owner that restarts with its marker, after all its peers have moved, hears only the invitation. It stayed verified and never copied (hang-805). It now merges one that states a higher generation of its slot.

## What it costs

- A wiped voter needs a leader that can commit. Before, three verified peers sufficed. Scripts that wiped a voter while commits were blocked now run twice: with a wipe below level 4, and with a rollback at level 4.
- A reboot takes one more round trip beside a verified peer, and two in a cold start.
- A slot counts as a lost disk from the commit of an assignment until the new owner is verified. `--take-over` could end a wait after an abandoned replacement and two more losses. That is now three lost disks.

[The audit](../bugs/audit-of-recovery.md) later added epochs for attested cold starts, and found that the test of witnesses was not exact.

## Evidence

The model has no violation in 32 searches of 29 million states, and each of the four rules of assignments is necessary there. A second search of 70,037 states shows that the test of epochs is exact.
Each hazard has a script in `assignment_test.go`, `epoch_test.go` or `upgrade_test.go` of the simulator, and each rule a planted bug. The scripts about clones run a real clone on copies of the simulated disks.
