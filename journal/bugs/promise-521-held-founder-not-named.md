# promise-521: Founders named no voter while one could not check the archive

- **Found by:** An independent model tester.
- **Symptom:** Five empty voters started, one without the archive's mount. The other four advised starting an empty list of voters.
- **Cause:** A voter that holds the bootstrap proposes the cluster ID but never stores it. The wait reason of [promise-471](promise-471-incomplete-restored-copy-names-no-voter.md) covered only peers without a proposal.
- **Fix:** Once all voters have started and proposed, `WaitReasonFounderProposals` names the peers that have not stored their proposal. No decision of the protocol changed.
- **Cost:** None. A normal bootstrap can show this warning until the proposals are stored, in place of the one without names.
- **Tests:** The case `held_founder_is_not_named` and `TestFounderNamesThePeerThatHoldsTheBootstrap`.
