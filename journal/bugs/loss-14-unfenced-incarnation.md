# An unfenced incarnation hid a replacement

**Found by** an independent model tester.

**Symptom.** A voter lost power during its recovery, and was replaced. The replacement acknowledged 20 events and stopped. The old machine returned, asked for
`--attest-not-restored`, and formed a majority without those events.

**Cause.** A voter stores its new incarnation before it announces it. The replacement never heard of that one, and chose a lower one, or lost the tie. The old
machine then saw nothing above its own, and its peers overwrote the replacement's entry with it.

**Fix.** Comparing with the last completed incarnation is not enough: a delayed fence of the old machine still erases the replacement's entry at the peers. Instead the order
of incarnations now keeps the evidence (R10 in `docs/safety.md`). A directory with a known loss, which no attestation can make intact, adds 2^32 to the number. One that claims the name from
another address adds 2^16. The old machine's attempts add 1, and never reach either. A voter stores such a supersession in every phase (R11), and is not intact
while a peer reports any higher incarnation of it.

**What remains.** A copy of the directory that runs at the same address, or beside an original that has also moved, is symmetric to the original. If the original's recovery
was interrupted too, no order can favour the one that completed. Closing that needs every voter to store and pass on a second incarnation for each name. The attestation now names this case.
A replacement that ran an earlier release added only 1.

**Cost.** No format changes; a message grows by up to 4 bytes for each replaced voter. An empty directory's abandoned incarnation now always supersedes the directory that is put back.

**Tests.** The model's search "interrupted recovery, replacement and attestation" with two removed rules, `TestAttestedVoterWithUnfencedIncarnationsDoesNotOutrankItsReplacement`
(one and three interrupted recoveries), `TestFencingVoterRemembersItsReplacement`, `TestAttestationDoesNotOverrideAReportedIncarnation`, the simulator's fault
`replaceRecoveringVoter`, four planted bugs, and the case `attestation_of_replaced_voter_loses_events`. Three scripts that need a tie of two numbers now produce it with equal increments.
