# Members and clients need wire version 3

**Problem.** The code had 39 branches on the wire version in 28 files. Several skipped a check of the history for an old peer, and loss-73 was a defect in the program of v0.2.0
that no later release could repair while it admitted that program as a voter.

| Option | Verdict |
|---|---|
| Keep all versions | Voter assignments and epochs would each need a form for three older releases, and loss-73 stays. |
| Drop old members, and keep old clients | It keeps the conversion of filtered pages and the checks for topics, which are a third of the code. Clients of those releases also write exports without append positions (wrong-32). |
| Drop both | Chosen. A cluster upgrades through v0.3.0, or with one stop of all members. |

**The refusal.** A hello with a range of versions means nothing to v0.1.0, and v0.2.0 would only say "upgrade this process", which leads to a release that its peers refuse. Both print a rejection's text,
so a peer whose maximum is below 3 gets a rejection with the step. The other direction matters more: an operator who upgrades one voter of a v0.2.0 cluster sees only that voter.
Only leaders used to warn about refused peers, and that voter has none, so every member without a quorum now warns too.

**What was wrong at first.** An old gateway logs only the first failure of its state exchange, and none of its discovery. If one `--join` address is down at that moment, its log never has the step.
The leader's status names it in either case. Two of the tests' own native clients also sent version 1, and broke.

**What stays.** The level checks of the replicated state and of the sequencer, because a directory of v0.1.0 or v0.2.0 starts at its own level, and its log is replayed by those rules.

**Tests.** `retired_releases_are_refused` runs both releases in each role and as the command, in both directions, and includes the attestation of loss-73.
`TestDataOfEveryReleasedVersionOpens` has the stored data. The fixture of v0.3.0 was written by commit `781a785`, with a writer that adds topics, limited tokens and a group on a topic.
