# The leader's kernel as a second witness

One timeout cannot both tolerate a 900 ms pause of the leader and replace a dead host within 450 ms. Each voter therefore
holds three idle TCP connections to the leader. When phi reaches 8 (81 ms after the last regular heartbeat, derived) it
writes to them every 25 ms and reads `TCP_INFO`. The alternatives below were rejected by reasoning, not by measurement.

| Question | Choice | Rejected |
|---|---|---|
| What shows a live kernel? | Any new segment (`tcpi_segs_in`) | Acknowledged bytes: after one lost probe they stand still until the retransmission |
| When is the kernel silent? | 300 ms, six unanswered probes, and at least two open connections | Time alone: an observer that was paused would convict without having probed |
| Is a refused dial evidence? | At once if that process was reached before; otherwise when phi is high | Always: a rejecting firewall would raise a suspicion at each redial |
| When is a silent connection replaced? | `TCP_USER_TIMEOUT` of 1.2 s | Never: TCP's backoff outlasts the outage, and the next pause looks like a dead host |
| Who raises the short allowance? | Every voter that saw the kernel silent, once that process is heard in a later term | Only those that suspected: an election needs three of four, so the slowest would not learn |

A dying process closes its sockets one at a time, so its listener may accept a redial and then reset it. The witness
redials after 0, 1, 2, 4 ms and so on until it is refused.

## First check with real processes

5 voters, 2 followers and 10 gateways at 5,000 appends/s, three runs of each fault, on a 32-core machine with a load average
of 40 to 90 from other work. The runs show the behaviour and are not a benchmark. No append failed, and every log was verified.

| Fault of the leader | Elections | Longest gap, ms |
|---|---|---|
| SIGSTOP for 900 ms | 0 | 901, 909, 909 |
| SIGSTOP for 2 s | 1 | 1,107, 1,137, 1,112 |
| SIGKILL | 1 | 26, 34, 35 |
| SIGTERM | 1 | 8, 12, 21 |

Tests produce a silent kernel without root by setting `IP_MINTTL` to 255 on the accepted sockets, which then drop every segment.
