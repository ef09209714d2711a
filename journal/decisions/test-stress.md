# Tests on contended CPUs

A test failed once in CI, so we repeated the others on CPUs with far more runnable threads than CI has. The load average reached 600 on 32 CPUs.

| Test | Failures | Cause | Change |
|---|---|---|---|
| `TestIdleMemberDetectsAPartition` | 4 of about 270 | A defect; see below | The forwarder |
| The same, with 124 processes on two CPUs | 2 of about 1,280 | It tried to cut a connection that the starved gateway had already closed | It waits for an open one |
| `TestRotationOfEveryKeyUnderLoadFailsNoAppend` | 2 of 2 under the race detector, 0 of 5 without | Once a status request took over 2 s, and once HTTP appends timed out. The test uses 2.7 cores when it gets them, so we infer a lack of CPU. | Under the race detector, CI runs the end-to-end tests after the other packages. A retry of that request made the test weaker, and was removed. |
| `TestElectionsAreExplainedWithoutQuorum` | 1 of 2 under the race detector | The leader had been silent for its whole pause allowance before its kill closed its sockets, and the report correctly said so | The same change to CI |
| `TestBurstIsServedAfterTheClientsClockHasStopped` | 1 of 8, with 96 processes on eight CPUs | From the code: the preceding flood tests had left the process marked as saturated | It waits for that state to expire |
| `TestCatchUpUsesNonLeadersAndResumes` | 1 of 8, likewise | From the code: a slow source was in backoff, so its successor ranked first twice | It clears the backoffs before it checks the rotation |

## A partition restarted the hold of appends

A gateway refuses appends 3 s after its route last worked. In a partition it pings all voters together, so we had assumed that all links stall together.
But a kernel's silence excludes two round trips, so a link with a round trip above 15 ms stalls one probe later than the others.
It was the indirect route until then, and its loss restarted the 3 s: refusals began after 4.5 s.

We first counted from the later of the two routes' last messages. That still failed 7 of about 1,380 runs, in which the second voter had sent a message 0.5 to 1 s after the leader.
A route that delivers no message after its selection now leaves the time unchanged. In about 1,280 runs, with 675 such routes, no append was held too long.

## Garbage counted as the memory of stalled clients

`TestStalledClientsOccupyBoundedMemory` once measured 466 MiB against its limit of 384, under the race detector beside a soak. Repeats on contended CPUs exceeded the limit twice more, and had 260 MiB a second later.
The server was still reading uploads. In the worst run `HeapAlloc` was 529 MiB, and the heap profile had 367, so the rest was garbage allocated around the concurrent collection.

The test now stops the world to collect, and reads the marked bytes. Its limit, load and time of measurement are unchanged. The highest of about 50 such repeats was 314 MiB.
That excess over the budget is real and brief: by the code, an evicted upload keeps its buffer until its goroutine runs, and a line's buffer doubles before its reservation does.

## Failures on busy CPUs, and their causes

| Test | Cause | Change |
|---|---|---|
| `TestKafkaWithKafkaPython/partitions` | In kafka-python 2.3, the heartbeat thread can take the SASL response for which `poll` blocks without the client's lock. Stack dumps of hung consumers showed it. | The test's consumer holds that lock while it polls. |
| `TestDashboardFindsEventsAndShowsThemAsText` | From reading: the lookup made a leader read while the member still named a leader that had resigned. | The lookup uses the summary's view of the leader. |
| `TestReadDoesNotMoveToALaggingServer` | A slow handshake raised the learned timeout above the test's delay. | A longer delay follows if the first starts no comparison. |
| `TestClientDoesNotMoveToRunningFork` | A new client's hedge reached the fork first. | The fork is paused until the clients have a history. |
| The tests of `loadgen` | Their fake members could not answer a reconnecting client's lookup. | They can. |

With 24 copies on one CPU, 2 of 480 runs of the third test failed in another way: a client on the lagging server never returned to the slow one. The likely cause is that each hedge reaches the
lagging server first. It has no case yet. `TestRotationOfEveryKeyUnderLoadFailsNoAppend` still fails when twelve clusters share eight CPUs under the race detector.

## Two tests of the feed

| Test | Failures on four CPUs | Cause | Change |
|---|---|---|---|
| `TestForeignHistoryIsNeverServed` | 9 of 120, in 12 copies | A voter confirms the end of the log at its start. If the foreign one noticed its divergence first, it offered the follower nothing to reject. | It is cut off until the follower has reported the mismatch. |
| `TestProvenWatchBecomesFeedWithoutNewConnection` | 18 of 400, in 40 copies | A hedge had replaced the watch shortly before the test made new connections impossible, so no watch was proven. | The test counts confirmations and batches from the last new connection. |

Both then passed 400 of 400 runs in 40 copies.

With a load average near 400, the second still failed once, in its last wait.
`TestReadThroughAvoidsFork` failed when a hedge to the leader ended the read before the fork had answered; it now repeats the read on a new member until the fork has been met.
`TestPipelinedAppendsKeepTheirOrder` failed when the first route led through another voter, and now establishes the route first. On starved CPUs its 20 MB can still be refused as overload.
