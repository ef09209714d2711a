# What the fixes after v0.2.0 cost at peak load

v0.2.0 and `dbe6f3e` ran alternately, three times each, on one otherwise idle 32-core AMD EPYC virtual machine, with 635 members and 70,000 appends a second.
Every run was verified, no append failed, and each killed leader caused one election.

| Figure, in ms | Command | v0.2.0 | `dbe6f3e` |
|---|---|---|---|
| p99 | `scripts/bench-cluster 30 600 --rate 70000 --duration 10s` | 28.6, 14.6, 11.6 | 13.0, 11.3, 15.8 |
| Worst wait with a killed leader | `scripts/measure-waits --duration=12s leader-killed` | 217, 171, 178 | 175, 148, 262 |
| Longest gap between acknowledgements | The same | 32, 42, 70 | 42, 49, 80 |

The ranges overlap, so these runs show no cost. The gap was longer in each pair, which three runs cannot separate from noise.
They have no archive and no Kafka client, so they measure neither the verifying reads of all five voters nor the changes to the Kafka API.
