# A member stayed in a copy that one `--join` address had led it to

**Found by** an independent model tester.

**Symptom.** Only a copy's address answered at a member's start. A gateway then appended to the copy (loss-25), and a follower whose cache the copy held served the copy's events (wrong-31).
Both continued without a warning after the other addresses had returned.

**Cause.** Nothing surveyed the seeds while the member had a leader.

**Fix, in part.** A selection without a majority of all seeds is provisional, and `reviewSelection` repeats the survey until a majority agrees.
If a majority is in another cluster, the member logs an error and stops serving ([loss-27](loss-27-member-left-for-copy.md)). After 15 minutes it only warns,
because another cluster may reuse the outdated addresses in the list of a member that chose correctly.

**Cost.** Such a member surveys its seeds every 1 to 2 s at first, and about once a minute after 20 minutes.

**Second fix, in part.** The voters of a copy store the addresses that they were copied from, and a new member waits while more of its `--join` is among those than in the copy
(`checkMinorityChoice`; [the design](loss-37-running-gateway-follows-copy.md#design)). The cases that first showed both bugs now pass.

**Its cost.** The file `DATA/former-voters`. After a move that no voter stayed verified through, a member with mostly former addresses waits for a new `--join`.
A member with mostly unknown, silent addresses waits for a leader before it gossips.

**What remains.** The copy may not know the silent addresses: they are gateways or aliases, or production has moved since. It also states none if a voter has since got an empty disk, or it was made with an earlier release.
A tie of former and current addresses joins too, because that is the list of a planned move. Take these two runs, with `--join A,B,C`:

1. A is a copy's voter. B and C are production's, and unreachable.
2. A is production's voter. B and C are gateways that were shut down.

The member gets the same bytes from A and its voters, and nothing from B and C, for any length of time. It must serve in the second run, so it serves in the first.
Only a refusal of every list that is mostly down would close this. A follower could store its voters' addresses, but the second run may follow a move of all voters.

**Tests.** `TestOnlyAMajorityOfAllSeedsEndsAProvisionalSelection`, `TestMinorityOfSeedsDoesNotOutweighFormerAddresses`, and the cases `gateway_joins_copy_while_production_is_unreachable`, `restarted_follower_changes_to_copy_that_has_its_cache`,
`gateway_appends_to_copy_until_production_answers`, `gateway_appends_to_restarted_copy`, `follower_serves_copy_until_production_answers` and `new_gateway_finds_moved_voters_through_one_that_stayed`.
`gateway_appends_to_copy_of_moved_production` and `follower_serves_copy_of_moved_production` show what remains.
