# loss-3053: failed creation completes later

- **Found by:** An independent model tester.
- **How it showed:** A `cluster create` that had failed behind a firewall completed when the firewall was corrected, and superseded running production.
- **Cause:** The order released the bootstrap for ever, and the first leader wrote its record without a check.
- **Fix:** A request releases the bootstrap for a second, and the command repeats it with its checks. The record is written only within a request, after another check, and the cluster confirms no write before that. An expiry alone would not do: the cluster can form in the command's last moment, and a fork's order is durable.
- **Tests:** `failed_creation_later_supersedes_running_cluster`, `successor_acknowledges_before_it_supersedes`, `TestSuccessionChecksTheParentAgain`.
