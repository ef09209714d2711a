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

## A long tail of failures on a slower machine

Two runs of all checks on a machine whose hypervisor withheld up to 40% of the CPUs each failed a different handful of tests. We guessed at slow CPUs and tight timeouts.
That was wrong for three of the four Go tests of the second run: each assumed one of two legal orders of events.

| Test | Cause | Change |
|---|---|---|
| `TestKafkaClientLeavesADrainingGateway` | A drained gateway exits once its client has left, and the test counted that as an unexpected exit if it came before the test's end. | A request for `/readyz` keeps the gateway running, as a load balancer's would. |
| `TestS3RefusedKeysAndCorruptObjectsAreReported`, 4 of 12 under pauses | It damaged object 1, which holds no event if the archiver ran before the first append. The retry was then rightly a duplicate. | It finds the object with offset 0. |
| The same, then 4 of 16 | A defect. If a read's deadline ended its last attempt, the error lost the name of the damaged object. | `keepArchiveFailure` keeps the earlier error beside a timeout. |
| `TestStalledReadersOfExpandingEventsOccupyBoundedMemory` | It looked like a deadlock in the budget, and was none. Its Fetch had version 4, so the server took it for kafka-python's, and refused it after a collection had stopped the world for 750 ms. The test waited for 4 KiB of a response of 58 bytes. | Version 11. The Kafka package's own fixture had the same flaw, and now disables the detection of pauses. |
| `TestPipelinedAppendsKeepTheirOrder` | The refusal is right: its burst of 20 MB waited for more than the 750 ms that an append without an attempt number may. | Its appends wait for capacity, as those of a pipelining client do. |

### Searching for the rest

`scripts/with-pauses` stops a test's whole process tree, or one process of it, for 50 ms to 2 s. Stopped processes use no CPU, so many runs fit on few CPUs.
Pauses at a fixed rate rarely hit a test of a few milliseconds, so two rounds ran each test by itself, with about three pauses within its own duration.

| Round, on five CPUs unless stated | Runs | Failed runs | Tests |
|---|---|---|---|
| 1. Packages, on 11 CPUs | 152 | 3 | 3 |
| 1. Each of 927 package tests, on 11 CPUs | 13,208 | 23, of which one was an unexplained `SIGKILL` | 11 |
| 1. End-to-end, on 11 CPUs | 130 | 0 | |
| 2. End-to-end with the race detector | 130 | 2, at under one CPU for each | 2 |
| 2. Integration | 33 | 1, caused by the script | |
| 2. Tests that use `synctest`, 15 times with the race detector and without pauses | 66 | 1 | 1 |
| 3. End-to-end, stopped for nearly half of the time | 266 | 1 | 1 |
| 3. Packages with the race detector | 84 | 1 | 1 |
| 3. End-to-end with stalled syncs, 20 clusters at once | 147 | 4, of which two collapsed at a sixth of a CPU for each cluster | 4 |
| 3. Randomized tests, without pauses | 300 | 0 | |
| 3. The 12 planted bugs of the driver | 60 | 0 | |
| 4. Each test of 28 changed packages | 9,711 | 1, besides a test that a refactoring had broken | 1 |
| 4. Integration | 60 | 1 | 1 |
| 4. The first two tests above, after their fixes | 48 | 0 | |
| 4. Each test of the client and the uplink, up to 60 times | 8,312 | 4 | 2 |
| 5. End-to-end, as in round 3 | 274 | 0 | |
| 5. New and changed tests, with the race detector | 27 | 0 | |

The rounds found these:

| Test | Cause | Change |
|---|---|---|
| `TestReadSelectsEvents` | A long poll's reply had to arrive in the last 400 ms before the deadline. A longer timeout did not help. | A test of its own checks the wait that the server gets. |
| `TestViewDoesNotMoveBackward`, two tests of `loadgen` | A timeout of 1 or 2 s had to expire, but only after a first attempt. | 4 s, or a timer that starts with the load. Four similar tests of the client got the same. |
| `TestTailLeavesADrainingServer` | A hedge of the first connection put the tail on the server that does not drain. | The client learns the second address from the first server. An end-to-end test had the same assumption. |
| `TestAppendsLeaveALateServer` | A slow handshake raised the learned timeout above the delay. | The delay doubles. The threshold has tests with a fake clock. |
| `TestProcessThatDeniesItsLeadershipIsRedialed` | After 3 s without a route, an append is refused instead of held. | It waits for the route. |
| `TestBriefLossOfAnObjectStartsNoRebuild` | A data race, 1 of 15 runs: a cancelled read of the store outlives the archiver. | `synctest.Wait` after the stop |
| `TestRotationOfEveryKeyUnderLoadFailsNoAppend` | It allowed no refusal, whatever its code. Its 16 HTTP connections also fell behind for ever at a latency of 80 ms. | It allows `overloaded` and `predecessor_missing`, and has 128 connections. |
| `TestViewDoesNotMoveBackward`, again | A defect. If the deadline ended the dial of a query's last attempt, the client reported that no server is reachable, and lost the refusal that it had got. | `runAttempts` returns the earlier error. |
| `TestUpgradeFromTheReleasedVersion` | A single status request ends after 2 s. | It and seven other such requests are repeated, or have 60 s. |
| `TestLeaderPauseCausesNoResendOrRedial` | A real pause extended the test's 0.9 s beyond the 1.2 s after which a redial is right. | It is skipped if it measures such a pause. |
| `TestExamples` | 200 commits in sequence shared one timeout. | One timeout for each |

Reading found three more classes. Set-ups called `transfer-leader` once, although it is refused while the successor lags. Three tests took a leader's name for valid after a long wait.
And a planted bug had 100 s, while the search for one took 87 s, so a slower machine would have reported it as undetected.

Three more tests needed a pause of about a second within a short window: `TestDroppedSegmentsMeanASilentHostAndCauseARedial`, `TestGatewayWithASlowPathToTheLeader` and `TestTimeoutIncludesTheWaitForRevocations`.
They compare real durations. They keep their limits, and are skipped instead of failing if a ticker has measured a pause of over 250 ms. Making the first one's listener drop segments too did not help:
24 of 144 runs under pauses still failed, because the kernel ends the probe connections during a pause, and the verdict is then rightly another.
The tests under an open load need about two CPUs with the race detector, and collapse at a third of that. `.ci/run` reserves those CPUs.

What failed in the method:

- A process that had not run since our `SIGSTOP` looked as if the test had stopped it, and was never resumed. That caused false hangs until the script waited for each stop.
- Delaying fsync with `strace` made handshakes time out before any fsync. A build overlay that blocks every sync for 2 of each 5.3 s worked.

### Costs

| Change | Before | After |
|---|---|---|
| Members of end-to-end tests have no ballast under the race detector, whose shadow memory cost 200,000 page faults at each start of a voter. CPU time of one test with many restarts: | 35 s | 19 s |
| Recorded detectors for two planted bugs, and one failed seed instead of ten for a third. CPU time of the three: | 308 s | 48 s |
| The memory test above runs one of its three contents under the race detector. CPU time of its package: | 372 s | 108 s |
