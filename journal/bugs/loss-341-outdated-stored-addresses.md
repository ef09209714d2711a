# loss-341: Outdated stored addresses sent a restarted voter to a copy

- **Found by:** A model, as a variant of [loss-340](loss-340-slow-dns-sends-voter-to-copy.md). No release had it.
- **Symptom:** As there, but DNS answered SERVFAIL. The voter acknowledged an append into the copy, where v0.2.0 waits.
- **Cause:** The stored addresses of [hang-22](hang-22-dns-outage-after-reopening.md) applied however long the voter had been stopped.
- **Fix:** The running voter updates the file's modification time, and a start ignores a file that is over 30 s old.
  After a shorter stop, the voter has the addresses that it would have had if it had kept running, and so the same risk: [loss-342](loss-342-cached-addresses-of-moved-voters.md). v0.2.0 waits after such a stop too.
- **Cost:** After a longer stop, a voter needs DNS to start (hang-130). A voter with host names updates one file's time every 500 ms.
- **Tests:** `TestStoredAddressesServeOnlyTheSameBootAndDirectoryWithoutDNS`, and the case `outdated_stored_addresses_send_voter_to_copy`.
