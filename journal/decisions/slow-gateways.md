# Who decides that a gateway is slow

## Problem

A gateway that sent 300 ms late answered `/readyz` with 200 and stayed in Kafka's metadata, so its HTTP and Kafka producers waited 640 ms until the fault ended.
A rule that removes it must not remove all gateways when the leader is the slow one.

## Options

Only the last was built.

| Judge | Weakness |
|---|---|
| Each gateway, by its appends' latency against its own past | A slow leader or an overload fails all of them. A gateway that has lost its clients has no samples, and one that starts slow has no past. |
| Each gateway, with a limit on the claims in gossip | Simultaneous claims pass the limit until gossip has spread, and it must spread from the slow members. |
| The leader, by its kernel's round trips | No packets, but a starved process looks healthy, and one sample a second needs many seconds to move the average. |
| A voter that does not lead | It measures a path that appends do not take. |
| The leader, by an echo beside the median | Chosen. One process sees all samples, so the limit of half is exact. It costs the leader 300 small reads a second for 600 gateways. |

The probe shares the packet of every second announcement. Only a suspected gateway is probed more often, every 310 ms.

## Rules, and what each prevents

| Rule | Without it |
|---|---|
| The median, and not a fitted model | The model learns from the slow gateways, which are sampled more often. |
| Four slow echoes, with one probe in flight | One pause, or one lost packet, removes a gateway. |
| The suspicion lasts 2.5 s, and an unanswered probe counts with its age | When the leader becomes late, the first gateway to be probed is compared with samples from before. |
| Echoes are ignored while 2,048 appends are queued | An echo of a relay waits behind its backlog, and that of an idle gateway does not. |
| A verdict lasts 6 s at the gateway | Each election returns a slow gateway to its clients. |

## Results

In the model of `internal/detect/slowgateway`, with 40 seeds and 2 to 60 gateways, a minority that is 300 ms late is slow within 5.5 s, stays so through a change of the leader, and returns
within 11 s. A late leader, a late majority, an overload, one pause and 1% loss make none slow. With real processes, `relay-late` saw the gateway not ready after 5.2 s, and ready 10 s after the fault.

## Limits

- Kafka clients that are connected move only when they load metadata. Answering them with `NOT_LEADER_OR_FOLLOWER` would move them at once, but a client whose other brokers have
  not heard the verdict would be sent back and refused again, which is worse than slow.
- A minority of gateways in a distant region is slow by this definition.
- A gateway whose delay lies only between it and its clients is not seen.
