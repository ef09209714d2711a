# A planned stop is announced

## The problem

A gateway exited 0.1 s after SIGTERM. A default HAProxy needs three failed checks, 2 s apart, so it sent appends to the closed port for up to 6 s, and some failed
(hang-1180). Go clients learned of the stop from a refusal or a closed connection, all at once, and every append then waited for a handshake and a check of the history.
They also never returned: after a rolling restart the gateways that were restarted last had no clients.

## The design

The member knows that it will stop, so it says so to each kind of user, and serves until they have gone or `--drain-timeout` has passed.

| User | Statement | Why this way |
|---|---|---|
| Load balancer | `/readyz` fails, and responses have `Connection: close` | It is all that HTTP offers. Closing an idle connection races with the next request. |
| Go client | The frame `KindDraining`, with the timeout | A client asks for it in its discovery request, so members' and the generator's plain connections see no unexpected frame. |
| Members | The impairment `draining` in gossip | v0.3.0 forwards causes that it does not know, and its discovery already omits impaired members. No new format was needed. |
| Voters | The voter reports itself as unfit to lead while a leader exists | It is the rule for an impaired voter, so a draining one still wins an election that no other can. |

The Go client opens and verifies the new session before it retires the old one, at a random time in the first half of the drain. It returns [up to 8 s after its end](mass-reconnects.md#the-work-of-each-member-for-each-restart).

## Options

- **A fixed sleep after SIGTERM.** It is what a `preStop` hook does. Every Ctrl-C would take the whole time, and Go clients would still move all at once at its end.
- **Ending the drain as soon as no connection is open.** A load balancer's checks are short connections, and it never says that it has removed the member.
  So a request for `/readyz` within the last minute keeps the member for the whole timeout. Without one, it exits once its clients and feeds have gone.
- **The default.** 8 s is above HAProxy's 6 s and below the 10 s after which Docker kills a container. `dev` and the harnesses use 0, which keeps the old speed.
- **A long poll instead of a frame.** An outstanding call makes the client's watchdog ping, on every idle connection.
- **Returning at 1 s, 2 s, 4 s and so on from the move.** This was the first version, whose notice had only the time over which to spread the moves. The first attempts
  reached the gateway while it still drained, and each cost a TLS handshake: 2,912 dials for 1,366 moves with 60 gateways. The notice now has the whole timeout.
- **Returning only after a drain.** The clients of a lost zone would then stay in the other zones for ever. A gateway that failed without notice is tried after 30 s,
  and must answer a ping as fast as the current one, because the client may have left it for being slow.

## Results

`gateway_restart_fails_appends_behind_haproxy`: 0 of 3,840 appends failed, and the longest wait was 0.29 s. [Zones](zones.md#measurements) has the runs of `rolling-restart-all`.
