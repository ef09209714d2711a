# hang-270: A restarted voter waits for a silent name server

- **Found by:** An independent model tester.
- **Symptom:** With DNS packets dropped and a pod's `resolv.conf`, three restarted voters acknowledge no append for 40 s.
- **Cause:** The stored addresses of [hang-22](hang-22-dns-outage-after-reopening.md) apply only once a lookup has ended. The lookup of a host name in `--listen` has the same wait.
- **Attempt:** They also applied after 1 s without an answer. That passed the case, but a slow and correct name server is silent at first too: it caused [loss-340](loss-340-slow-dns-sends-voter-to-copy.md) and [hang-340](hang-340-slow-dns-binds-former-address.md), and was undone.
  A longer timeout would do the same under a slower resolver.
- **State:** Open. The wait ends with the system resolver's timeout.
- **Tests:** The case `restarted_voters_wait_for_silent_dns`.
