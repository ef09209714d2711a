# loss-3055: superseded cluster beside slow archive

- **Found by:** An independent model tester.
- **How it showed:** A superseded cluster restarted beside a bucket that took 8 s for a listing, and acknowledged appends.
- **Cause:** A starting voter took 3 s without an answer for an outage.
- **Fix:** It waits until the store answers or fails, also while that throttles, for up to 20 s, which outlasts the store's own limit of 15 s. It waits 3 s as before if the other voters serve. A failed search is repeated after a second. Waiting for ever would be safe, but then an outage of the archive would keep every cluster from starting, so an archive that is down still stops no old cluster.
- **Tests:** `superseded_cluster_acknowledges_beside_slow_archive`, `TestStartWaitsForASlowListing`.
