# wrong-3113: the dashboard missed a quota's refusals, and advised a needless upgrade

- **Found by:** an independent model tester.
- **How it showed:** No failed attempt was shown during 65,071 refusals. Without a quorum, the busiest names "need feature level 4".
- **Cause:** The throttle refuses before the appender that counts. A member that has heard no leader since its start assumes level 1.
- **Fix:** `failed_count` includes every refusal of the throttle. `ReportUsage` answers `no_quorum` while the level may be unknown.
- **Test:** `TestQuotaHoldsOnEveryMember`, `TestDashboardIsNotGreenWithoutFollowersOrAMajority`
