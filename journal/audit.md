# Independent audits

A model that had written none of the code listed the documented promises, wrote its own client and checker, and ran them on separate virtual machines.

## Commit `bd69850`, 19 machines

| Run | Minutes | Acknowledged appends | Page reads | Faults |
|---|---|---|---|---|
| Power loss | 4 | 1.97 million | 202,000 | All five voters at once, 22 times; 18 with the freshness markers lost |
| Random | 5 | 1.47 million | 427,000 | 16 partitions, 13 rollbacks, 4 wipes, 7 pauses, 6 power losses, 5 kills, 2 wiped followers |
| Operator procedures | 9 | 2.14 million | 844,000 | 2 takeovers, `recover`, three lost disks, 4 corrupt and 4 full disks |

No promise was violated, and the checker caught seven doctored records. It found these faults, all of which lay in code that the simulator does not run:

| Finding | Fix |
|---|---|
| Each retried append read a whole batch, which overloaded the leader after an outage | A cache of batch directories; see `request-id-index.md` |
| A replaced voter that still ran kept its name in gossip. When its replacement led, no member could find the leader. | A retired voter leaves gossip; scenario `takeover-of-running-voter` |
| `status` omitted a voter that gossip had never seen | Voters report the voter set |
| `recover` told the operator to start voters that were running | It omits voters that are themselves waiting |
| A wiped follower exited on a full disk | It serves without a cache |
| `verify` did not check the request ID index | It does |
| The docs lacked the replacement procedure, and misdescribed `after` on a conflicting line | Rewritten |

With three disks lost there is still no way to continue from the other two. That is deliberate: the log could be shorter than what was acknowledged.
