# hang-270: A restarted voter waited for a silent name server

- **Found by:** An independent model tester.
- **Symptom:** With DNS packets dropped and a pod's `resolv.conf`, three restarted voters acknowledged no append for 40 s.
- **Cause:** The stored addresses of [hang-22](hang-22-dns-outage-after-reopening.md) applied only once a lookup had ended. The lookup of a host name in `--listen` had the same wait.
- **Fix:** They also apply after 1 s without an answer. A later answer replaces a peer's address. A stored listen address applies that early only if the machine still has it.
- **Cost:** With a slow name server, a voter dials a moved peer's old address until the answer arrives, as a running voter does. If its own record has changed to another address of the same machine, it listens on the old one until its next start.
- **Tests:** `TestDialUsesTheFallbackAddressIfTheNameServerIsSilent`, and the case `restarted_voters_wait_for_silent_dns`.
