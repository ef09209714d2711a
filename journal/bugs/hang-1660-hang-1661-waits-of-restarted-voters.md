# hang-1660, hang-1661: Two waits of restarted voters

One full CI run showed both.

## hang-1660: a new cluster waits for an attestation

The case of hang-18 failed once with `WaitReasonUnprovenOrigin`, and then in 16 of 157 runs on busy CPUs. Every status had feature level 4 and five assignments.
A voter is a witness (`FlagAssignments`) only if its disk proves that an assignment committed, which takes a later batch. One batch had all five assignments, and it sometimes followed the case's appends.
Of 120 runs, four had it that late, and one of those failed. With the fix, all 23 runs that late passed, and so did 160 runs of the original case.
`TestFirstAssignmentsLeaveWitnessesOfALaterTerm` forces that order in the simulator, and failed with 20 of 20 seeds. It first passed, because a simulated voter may keep a snapshot of its state across a restart.

| Option | Verdict |
|---|---|
| The leader writes an empty batch once the first assignments commit | Not built. It adds a kind of proposal, and the status would list the assignments before their proof is stored. |
| A log that began at feature level 4 needs no proof of origin | Rejected by reasoning. A clone of a disk that lacks the commit of its first batch still starts no epoch. |
| The leader assigns its own slot first, and the others once that has committed | Chosen. It is one condition, and a witness needs only one assignment. |

For a time the case appended only after the assignments, and so avoided the bug. It has its first order again, and waits until every voter lists five assignments. All failed runs had those.
The wait before the slots are assigned is the documented one below feature level 4.

## hang-1661: a voter that reaches only the leader falls further behind

In `replica_restarts_cut_from_replicas` of `single_faults`, the restarted voter answered `lagging` for 23 s. Between three probes it copied 102,000 and 134,000 events, while the log grew by 152,000 and 142,000.
We suspected the [pacing](../decisions/history-pacing.md) of copies from the leader, and two recent changes of the leader's tail. Both guesses were wrong.

The case usually passes because its backlog is below the 16 MiB that the leader resends itself. It fetches only if its random load peaks during the outage.
With an outage of 8 s and `-bulk 12000`, a trace of each fetch showed the cause. Every request went to the seven unreachable sources first, 20 ms apart, and to the leader 400 ms after the last.
The leader answered in 1 to 10 ms. Ten open requests thus copied about 3 MB/s, and less whenever the sources' backoffs had ended.

| Option | Verdict |
|---|---|
| Rank the leader before every source that failed recently | Rejected by reasoning. A busy source also counts as failed, so ordinary catch-ups would load the leader's link. |
| Probe unreachable sources in the background | Rejected by reasoning. It saves 0.5 s for each backoff, and needs goroutines that outlive their requests. |
| A source that sent no frame for 300 ms ranks after the leader until its backoff ends. Such sources are then tried together. | Chosen |

| Three faults in one run, on 8 shared CPUs | Time of one fetch | Seconds until the voter served reads; the limit is 14 |
|---|---|---|
| Before | 530 ms | Failed in the one fault in which the voter fetched |
| After | 1 to 50 ms | 6.2, 7.3 and 6.4; the voter fetched in each |

The first request still takes 2.8 s to find seven sources silent. `TestFetchesFromTheLeaderDoNotWaitForUnreachableSources` counts the attempts, and so does not depend on speed. The case is unchanged.
