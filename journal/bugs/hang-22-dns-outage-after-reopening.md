# A DNS outage kept a restarted voter out

An independent model tester failed DNS, and then restarted voters or let one install a checkpoint. Those voters did not rejoin, and exited if `--listen` had a host name.

**Cause.** Resolved addresses lived only in a resolver that `member.Open` replaced, and a voter calls that again after a checkpoint.

**Fix.** The process keeps its resolver and its resolved listen addresses (`member.RetainedState`). A voter also stores the voters' IP addresses in `RUNTIME/NAME.addresses`.
The next process uses one only after its own lookup has failed, so a changed record wins. It ignores a file from another boot or data directory (wrong-130), or one that is over 30 s old (loss-341).

**Cost.** One small file where voters have host names, which earlier releases ignore. A rebooted voter still needs DNS to start (hang-130), as do followers and gateways.
If the name server is silent, a start waits for the system resolver's timeout ([hang-270](hang-270-silent-name-server.md)).

**Tests.** `TestStoredAddressesServeOnlyTheSameBootAndDirectoryWithoutDNS`, and the cases `checkpoint_during_dns_outage_drops_running_voter` and `restarted_voters_wait_for_dns`.
