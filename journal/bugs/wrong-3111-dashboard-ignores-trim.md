# wrong-3111: the dashboard called a trimmed append uncommitted

- **Found by:** an independent model tester.
- **How it showed:** A lookup of a trimmed request ID said that it "has not committed", and a key lookup claimed "the whole log".
- **Cause:** `search.js` discarded the detail of `not_found`, and never looked at the start offset.
- **Fix:** The page shows the leader's detail. A finished key search fetches the start offset, because the last snapshot may precede a trim.
- **Test:** `TestDashboardStatesWhatATrimHasRemoved`
