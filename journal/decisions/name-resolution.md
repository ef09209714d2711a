# Host names

## Problem

With host names in `--voters`, a DNS outage changed nothing until a connection had to be replaced. Then 900 ms of packet loss stopped appends for as
long as DNS was down, and a follower stopped receiving after two failovers. Each dial resolved its name again, within its own timeout of 1.2 to 4 s.
A dead first name server costs 5 s for each lookup, so that alone failed every dial. Only gossip had a cache, for its datagrams.

## Options

| Option | Result |
|---|---|
| Longer dial timeouts | Not built. The short ones keep TCP's backoff from prolonging an outage, and a failover would still wait for DNS. |
| Look up first, and fall back to the last address | Not built. A name server that does not answer would add its timeout to each failover, and to the refused redial that proves a leader dead. |
| Members gossip their IP addresses | Not built. It changes the datagrams' format, is wrong behind address translation, and does not help clients. |
| Dial the last good address at once, and look up beside it | Chosen, for every dial and datagram. |

Each dial still causes a lookup, at most four a second for a host, so a changed record is followed as quickly as before. If the old address is silent, the
same dial adds the new one when the answer arrives. If it refuses, the dial fails at once, and the next one has the new address. The cost is that a dial
can reach a process that still runs at an old address. Members check a peer's name and cluster after each handshake in any case.

"No such host" keeps the address too: Kubernetes removes the record of a pod that is not ready, and a voter is not ready without a quorum.

A lookup has its own timeout of a minute and outlives the dial that started it. Members redial, so that suffices for them. The Go client gives up if its
first attempts all fail, so it waits for the first lookup before its connect timeout starts.

## Peers that were never dialed

A cache alone fails when a follower needs a new parent during the outage. Members therefore resolve every member that gossip lists. With 635 members
that is 400,000 lookups in all, so gateways are resolved at five a second, and voters and followers at once. A client resolves three servers of each role, and prefers resolved ones.

Addresses are not stored on disk, so a process that starts during the outage waits for DNS.
