# wrong-3420: smaller faults of the dashboard

- **Found by:** an independent model tester.
- **How it showed:** Continue and Show all dropped the focus. A passed cursor showed an ordinary lag. The summary was green without a live follower, and claimed a quorum for 1 s after most voters had died. 40129 did not match 40,129.
- **Cause:** Both buttons were removed while focused. No document stated that a cursor was passed, and its offset cannot tell. The summary trusted the leader's claim alone.
- **Fix:** The focus moves to what replaces the button. Cursor lists have `passed_by_trim`. The summary counts the voters that answer, and the live followers and gateways. Filters ignore separators of thousands.
- **Test:** `TestDashboardFindsEventsAndShowsThemAsText`, `TestDashboardStatesWhatATrimHasRemoved`, `TestDashboardIsNotGreenWithoutFollowersOrAMajority`
