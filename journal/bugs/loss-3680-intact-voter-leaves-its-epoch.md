# loss-3680: an intact voter left its epoch, and then confirmed a clone's directories

An independent model tester found it in the first fix of [hang-2260](hang-2260-voters-wait-for-an-unknown-attestation.md), before any release. It lost an acknowledged event with one true attestation and two lost disks.

That fix took a missing complete epoch as proof of a lost disk. An owner that has missed a cold start beside a second process, and has since heard one trusted peer, is intact and yet lacks the other peers' epochs.
It discarded its vector, and its new directory was then a witness for two directories of a clone.
The simulator counts such an owner as lost until it lists every peer's epoch, which is stricter than the documented definition, and the model has no second process. So neither found it.

Adopting the simulator's definition would weaken the promise. Both rules of that fix are removed instead, and hang-2260 is open again.

Test: `intact_voter_leaves_its_epoch_and_confirms_a_clone`.
