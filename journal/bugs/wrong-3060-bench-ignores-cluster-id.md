# `bench` ignored the pinned cluster ID

- **Found by:** An independent model tester.
- **Symptom:** With another cluster's ID in `--credentials`, `bench` still appended to production.
- **Cause:** The load generator makes its own connections, and got only the credentials.
- **Fix:** Its native connections and Go clients get the ID. HTTP producers take their addresses from such a connection. The token commands also dialed voters without the ID after their first request, and now state it.
- **Test:** The case `bench_ignores_pinned_cluster_id`.
