# What each protection gains

Commit `7eef53c`, with protections removed in a temporary copy of the source. Each run had one 8-core AMD EPYC virtual
machine: 5 voters, 5 followers and 60 gateways at 10,000 appends/s (7,000 in the gossip scenarios, which last 30 s).
Each cell lists three runs. Variants ran on different machines, whose speed can differ by a factor of two.
No run violated a promise or had a failed append.

| Removed | Replacement |
|---|---|
| Pre-vote and stickiness | A voter that suspects the leader campaigns at once |
| Raised allowance | A silent kernel always gets 300 ms |
| Commit without the leader's disk | The commit index waits for the leader's fsync |
| Heartbeats independent of fsync | No heartbeat while a write has been pending for 25 ms; batches are still sent |
| Kernel witness | The leader's kernel always counts as silent |
| Pacing; non-leader sources | Every history request is admitted; the leader is asked first |
| Lifeguard | No local health multiplier, no buddy system, and the shortest suspicion timeout |
| Own-pause guard | An observer that was paused keeps its evidence |
| Indirect probes | Direct pings only |

## Leader flapping

Rows marked * hit whichever voter leads, ten times. The committed `leader-pauses` and `leader-fsync-stalls` hit the first
leader three times, so they show one election where these rows show ten.

| Fault | Removed | Rise of the term | Gap, ms |
|---|---|---|---|
| 900 ms pauses* | Nothing | 0, 0, 0 | 942, 931, 940 |
| | Kernel witness | 1, 1, 1 | 925, 905, 910 |
| | Witness and raised allowance | 10, 10, 10 | 348, 327, 339 |
| | All | 10, 10, 10 | 325, 323, 327 |
| `leader-pauses` | Pre-vote | 0, 0, 0 | 919, 925, 914 |
| | Raised allowance | 0, 0, 0 | 902, 902, 929 |
| | Kernel witness | 1, 1, 1 | 325, 318, 318 |
| | Witness and raised allowance | 1, 1, 1 | 314, 309, 311 |
| | All | 1, 1, 1 | 314, 317, 309 |
| 900 ms fsync stalls* | Nothing | 0, 0, 0 | 9, 15, 17 |
| | Independent heartbeats | 0, 0, 0 | 17, 32, 11 |
| | Both disk protections | 0, 0, 0 | 901, 903, 904 |
| | All | 10, 10, 10 | 373, 347, 348 |
| `leader-fsync-stalls` | Nothing | 0, 0, 0 | 9, 16, 10 |
| | Commit without the leader's disk | 0, 0, 0 | 907, 898, 899 |
| | Independent heartbeats | 2, 0, 0 | 259, 17, 16 |
| | Both disk protections | 0, 0, 0 | 904, 903, 900 |
| | All | 1, 1, 1 | 355, 343, 337 |
| `leader-links-flap` | Nothing | 1, 1, 1 | 990, 961, 986 |
| | Pre-vote | 2, 2, 2 | 983, 961, 976 |
| | Raised allowance | 10, 10, 10 | 319, 328, 321 |
| | Kernel witness | 1, 1, 1 | 969, 967, 983 |
| | All | 10, 10, 10 | 357, 324, 322 |
| `leader-loses-voter-link` | Nothing | 0, 0, 0 | 8, 18, 14 |
| | Pre-vote (the scenario fails) | 2, 2, 2 | 249, 230, 234 |
| | All (it fails, with one false suspicion a run) | 4, 2, 2 | 709, 240, 231 |
| `gossip-packet-loss` | Nothing | 0, 0, 0 | 152, 155, 176 |
| | Pre-vote | 0, 0, 0 | 175, 185, 149 |
| | Kernel witness | 0, 0, 0 | 183, 133, 146 |
| | All | 4, 2, 4 | 190, 178, 155 |

`voter-silent` showed no election without pre-vote: its steps end before the isolated voter returns.

## One phi threshold instead of evidence

Gaps in ms, with the rise of the term, equal in all three runs, in parentheses.

| Fault | Evidence | Phi at 300 ms | Phi at 1.1 s |
|---|---|---|---|
| `leader-pauses` | 941, 915, 903 (0) | 412, 307, 316 (**1**) | 901, 922, 901 (0) |
| 900 ms pauses* | 942, 931, 940 (0) | 322, 324, 317 (**10**) | 939, 906, 914 (0) |
| `leader-killed` | 24, 31, 29 (1) | **318, 355, 311** (1) | **1,147, 1,107, 1,107** (1) |
| `leader-host-vanishes` | 306, 311, 317 (1) | 340, 336, 363 (1) | **1,175, 1,146, 1,167** (1) |
| `leader-paused-permanently` | 1,148, 1,125, 1,164 (1) | 443, 361, 345 (1) | 1,121, 1,158, 1,126 (1) |
| `leader-links-flap` | 990, 961, 986 (1) | 552, 407, 513 (**10**) | 996, 989, 973 (0) |

Bold figures miss their targets. Evidence meets all of them, but is not the best in every row: the short threshold replaces a
permanently paused leader 0.8 s sooner, and the long one has no election when links flap. Without the witness, or without
all protections, a killed, vanished or permanently paused leader cost 295 to 336 ms. Neither threshold caused an election under 5% loss.

## Spreading suspicion

False suspicions, with false deaths in parentheses where there were any. `gossip-cpu-starvation` as committed gave none in any
variant, because its 450 ms stops are shorter than a probe. The last four columns are harsher faults that are not committed.

| Removed | 5% loss | 15 gateways lose 40% of incoming packets | 3 gateways stop for 2 s and run for 50 ms | 15 do, with 5% loss | 3 stop for 2 s and run for 5 ms |
|---|---|---|---|---|---|
| Nothing | 0, 0, 0 | 0, 0, 1 | 8, 12, 10 | 73, 61, 66 | 11, 11, 12 (4, 9, 4) |
| Lifeguard | 0, 0, 0 | 1, 0, 0 | 8, 13, 15 | 69, 62, 66 (0, 1, 0) | 12, 10, 14 (0, 5, 1) |
| Own-pause guard | 0, 0, 0 | 0, 0, 0 | 10, 9, 15 | 57, 78, 73 | 10, 12, 13 (3, 0, 0) |
| Indirect probes | 0, 0, 0 | 32, 41, 35 | 11, 7, 11 | 61, 65, 69 | 12, 14, 11 |
| Those three | 2, 1, 0 | 40, 46, 38 | 10, 11, 10 | 63, 62, 63 | 12, 14, 10 (3, 1, 4) |
| All | 0, 1, 0 | 33, 41, 46 | 11, 9, 9 | 63, 59, 63 | 15, 16, 10 (0, 4, 0) |

- Only indirect probes show a clear gain. With 15 stopping gateways, members that never stopped suspected each other only in the
  variants without them, up to twice a run. Without all protections the term also rose by 0, 2 and 3 there.
- These runs show no gain from Lifeguard or the own-pause guard. Verification of verdicts, and timeouts that count rounds, stayed
  in every variant. See [gossip-verdicts.md](../decisions/gossip-verdicts.md) for the results in virtual time.
- With 5 ms of run time, the complete system had the most false deaths. A member that misses one such interval is silent
  for 4 s, above the 3.2 s limit, so the count may reflect the machine's scheduling more than the variant. That was not confirmed.

## History

1 GB of history. Links in the catch-up were capped at 42 to 46 MB/s. No variant caused a suspicion or an election.

| Removed | Catch-up: p99 ratio | From the leader | Spare rate used, % | Replay: p99 ratio | Replay, MB/s |
|---|---|---|---|---|---|
| Nothing | 2.2, 1.3, 2.0 | 0 | 76, 87, 80 | 2.5, 1.8, 0.9 | 236, 210, 321 |
| Pacing | 2.0, 1.4, 2.9 | up to 0.3% | 77, 78, 77 | 5.9, 10.6, 3.5 | 705, 802, 804 |
| Non-leader sources | 1.1, 1.5, 1.6 | all | 84, 88, 92 | 1.4, 2.0, 1.4 | 257, 237, 191 |
| Both | 1.6, 1.8, 1.4 | all | 85, 88, 89 | 4.7, 6.7, 4.7 | 705, 669, 710 |
| All | 1.4, 1.4, 1.2 | all | 88, 87, 90 | 3.0, 5.8, 4.0 | 591, 467, 517 |

Pacing lowers the replay's median p99 ratio from 5.9 to 1.8, at under a third of the rate. The complete system still missed 1.5 in
two of three runs of each scenario. The catch-up scenario cannot show what non-leader sources gain: packets to the lagging voter
count against its cap and not against the leader's.
