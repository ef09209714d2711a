# promise-10: The dashboard misstated four things

- **Found by:** An independent model tester.
- **Symptom:** It showed "0 of 0 voters" on a gateway that knew none, called retries "failed appends", had no row for a dead follower, and once lacked the note on an incomplete election table.
- **Cause:** It counted an empty member list, the members count failed attempts, and `/v1/replicas` asks only live followers.
- **Fix:** An empty list of voters is shown as unknown, the rate is named "failed attempts", and dead followers get a row from the member list. The missing note was not reproduced. It names each voter that the page's member knows and cannot reach, and since hang-2 a gateway knows all voters.
- **Cost:** None.
- **Tests:** `dashboard_counts_no_voters`, `TestDashboardShowsAFailoverAndWorksWithoutAQuorum`.
