# Letting phi time the failover

Phi only started the probes of the leader's kernel. The verdict came after a fixed 300 ms, so every test passed without phi's samples, and a vanished host cost 300 ms on any network.

The silence that ends in a pre-vote is now three timeouts of phi plus the shortest recent round trip: one timeout before the probes start, and two for the kernel to acknowledge one.
The timeout is between 50 and 300 ms. The lower bound gives the kernel 100 ms, which covers two of Linux's delayed acknowledgements of 40 ms on each of three connections.
The round trip keeps a pause on a distant leader from looking like a dead host. A leader of v0.1.0 answers no delay probes, and keeps about 300 ms.

| Fault | Simulator: worst wait, median and maximum of 30 seeds | One run of real processes on a busy machine: gap |
|---|---|---|
| The leader is killed | 9, 28 ms | 24 ms |
| Its host vanishes | 151, 176 ms | 169 ms, against 317 ms before |

A pause of 900 ms with 5% loss at all voters caused no election in 500 seeds. The simulator does not delay acknowledgements, so that result omits them.
With the fitted timeout replaced by its lower bound, one test each of `failover` and `slowleader` fails.

The price is that an outage of the leader's whole host of 150 to 300 ms now causes an election. The raised allowance limits that to one in five minutes.

## The raised allowance

It used to rise whenever a deposed leader was heard again. A host that returned after many seconds so made the next failover take 1.1 s, although no allowance would have prevented its election.
It now rises only if the outage ended within 2 s. Ten outages of 900 ms still cause one election.

## Replacing a paused leader

`--replace-paused-leader` suspects a leader after two timeouts even if its kernel acknowledges. It obeys the raised allowance and the hold-down of slow leaders.

| Traffic and fault | | Off | On |
|---|---|---|---|
| Simulator, 500/s, median of 30 seeds: one pause of 900 ms | Elections; worst wait; appends over 100 ms | 0; 901 ms; 406 | 1; 102 ms; 1 |
| The same machine pauses every 2 s | | 1; 902 ms; 804 | 1; 102 ms; 1 |
| Whichever voter leads pauses every 2 s, for 7 s | | 1; 902 ms; 1,612 | 1; 902 ms; 1,200 |
| Real processes, 3,000/s, three runs of `leader-pauses-once` | | 0; 909 to 911 ms; 2,422 to 2,521 | 1; 108 to 113 ms; 24 to 38 |

The switch delays about a hundredth as many appends. It is off because an isolated stall must cause no election by default, and because a busy machine stalls for 100 ms far more often than for 1.1 s.
