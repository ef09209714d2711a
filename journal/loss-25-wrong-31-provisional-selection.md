# A member stayed in a copy that one `--join` address had led it to

**Found by** an independent model tester.

**Symptom.** Only a copy's address answered at a member's start. A gateway then appended to the copy (loss-25), and a follower whose cache the copy held served the copy's events (wrong-31).
Both continued without a warning after the other addresses had returned.

**Cause.** Nothing surveyed the seeds while the member had a leader.

**Fix, in part.** A selection without a majority of all seeds is provisional, and `reviewSelection` repeats the survey until a majority agrees.
If a majority is in another cluster, the member logs an error and stops serving ([loss-27](loss-27-member-left-for-copy.md)). After 15 minutes it only warns,
because another cluster may reuse the outdated addresses in the list of a member that chose correctly.

**Cost.** Such a member surveys its seeds every 1 to 2 s at first, and about once a minute after 20 minutes.

**What remains.** Both bugs stay open for the time until most addresses answer. Until then the member sees exactly what it sees with a mostly outdated list, with which it must start.
Only a refusal of such lists would close that interval. A follower could store its voters' addresses, but those can be outdated or reused too.

**Tests.** `TestOnlyAMajorityOfAllSeedsEndsAProvisionalSelection`, and the cases `gateway_joins_copy_while_production_is_unreachable` and `restarted_follower_changes_to_copy_that_has_its_cache`.
`gateway_appends_to_copy_until_production_answers` and `follower_serves_copy_until_production_answers` show what remains.
