# Running 635 processes from one command

## Members must not outlive `dev`

A pipe that members watch would need a descriptor that a `command` run from `cluster.json` does not have, and a paused member cannot
watch anything. `PR_SET_PDEATHSIG` with SIGKILL has neither problem. It fires when the forking *thread* exits, so each member is
started and awaited on a locked thread.

## Ports

Letting a member fail to bind is not enough. When another cluster holds the voters' ports, the readiness poll sees that cluster's
healthy members, and any member that can bind joins it. So all TCP ports are probed before anything starts.

The first probe listened and closed, under `syscall.ForkLock`. In the first parallel run of the end-to-end tests, three clusters
failed with "address already in use" on ports that they had just probed. The likely cause is a concurrent fork that inherited the
listener and held it until its exec, in spite of the lock. The probe now binds with `SO_REUSEADDR` and never listens, which detects a
listener and cannot block one, and the failure has not recurred. UDP has no such probe; a conflict there is reported from the member's log.

Tests reserve blocks of ports with abstract Unix sockets, which need no cleanup. That excludes only other users of the reservation.
The range first began at 12000, where another program also ran gossip. Its hundreds of gateways appeared in a test cluster's membership
view, which is the likely reason that this test's load got no acknowledgement under a stable leader. In a separate network namespace
the same test passed 11 of 11 runs. The range now begins at an unround number.

## Measured

Single runs on a 32-core machine with a load average of 40 to 150 from other work.

| | |
|---|---|
| Default cluster, until ready | 0.21 s |
| 635 members, until each lists 635 alive | 5.2 s |
| 635 members, idle CPU over 5 s | 1.0 cores |
| One gateway's resident memory | 16 MB |
| 635 members, stop | 1.6 s |

The split of CPUs (5/16 voters, 4/16 followers, 7/16 gateways) and the thread counts of voters and followers are estimates. They have not
been compared with alternatives under load. [peak-load.md](../measurements/peak-load.md) has the later split.
