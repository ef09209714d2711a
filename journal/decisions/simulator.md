# The simulator

## Problem

quorlog has its own Raft, extended so that a voter can lose or silently roll back its disk. A mistake in that extension
shows only when several faults meet in one order, and then loses acknowledged events. The options were compared by reasoning:

| Option | Verdict |
|---|---|
| Real processes only | Needed for sockets and goroutines, but a schedule takes seconds and does not replay |
| An abstract model | Checks the idea and not the code; omits asynchronous disks, partial copies and torn writes |
| Raft alone on an ideal disk | The freshness marker and exactly-once span packages, so their bugs would be outside it |
| **Production packages on a virtual clock, network and file system** | Chosen |

`internal/testing/sim` composes raft, voterstore, segment, dedup, sequencer, forward and feedplan on one thread. One seed chooses
the limits, the workload and a subset of the fault kinds. The checker sees every disk, so it fails as soon as a majority
could elect a leader without a committed batch. Scripts drive the same cluster through a fixed schedule.

    go test ./internal/testing/sim -run TestSeeds -seeds 10000
    go test ./internal/testing/sim -run TestSeeds -first-seed 1758 -seeds 1 -v   # prints a trace
    go test ./internal/testing/sim -skip Seeds -script-seeds 25

Measured after the fixes below: seeds 1 to 20,000 pass, with 548 million steps, 123,159 elections and 5.07 million
committed events, in 132 s on 16 shared cores. Every script passes with 25 seeds. [planted-bugs.md](planted-bugs.md)
measures what they can detect.

## Bugs found in raft

All six affected liveness. No violation of P1 to P5 was found.

| Found by | Bug | Fix |
|---|---|---|
| The first run, which hung | Bootstrap drew a new nonce whenever a delayed message brought back an abandoned proposal. Under reordering that caused an exponential message storm | A challenge for each peer: its nonce is replaced only by a message that repeats the challenge |
| Seed 1758 | D announces incarnation 7, is rolled back, and recovers as 7 with a lower nonce. After a reboot the abandoned 7 arrives, and D records that its intact disk lost data. With two real losses the cluster stops for ever | Only a higher number counts as a loss |
| A model's review | A short-lived leader truncates a restoring voter below its copy cursor. The source still has the cursor, so it answers for ever with batches that do not fit, and a bare majority elects nobody | A cursor that the log lacks is reset |
| A model's review | All voters reboot, and the only holder of the restore target dies. The others reported "no majority", for which `quorlog recover` is refused | They report an unproven disk and name the dead voter |
| A model's review | A leader whose request ID index was rebuilding kept leading, and ordered nothing until it had read the whole log | A leader that is unfit for 3 s transfers |
| A model's review | A leader with a hung disk transferred only if a majority could lead. With one voter down and one unfit, it stayed, and its backlog would have stopped all appends | A majority must be able to vote, and one voter to lead |

Each of the last five has a script that failed before its fix. The random seeds had passed with the four that review
found, because healing ends every fault and restarts every voter before it requires progress.

## Limits

- Package voter's goroutines, dialing and the leader witness are imitated, not run. There are no relay gateways yet, so a
  delayed copy on a replaced connection stands in for a slow relay.
- An abandoned incarnation with a higher number still marks an intact disk as lost, until that voter recovers. This errs
  towards stopping.
- A copy of a voter's disk that starts at another address looks like that voter after a move, and needs no takeover
  attestation. It counts as one lost disk.
- After a reboot, damage in the last batch can look like a torn write. An attestation that no disk was restored is then
  true, and the disk has still lost data. The random faults attest only disks that lost nothing.
- If a bare majority is running and its longest log is on an unfit voter, no election succeeds until that voter is fit.

## The first 100,000 seeds

Two seeds beyond the first 20,000 failed. Both reported an intact disk as lost, which is safe but can stop the cluster for ever.

- 22753: a bit flipped in a batch beyond the freshness marker. The voter was rightly verified, but the damage stayed on the disk and counted as a loss
  after the next reboot. A verified voter now discards it.
- 92560: the only voter that had campaigned was wiped, the others bootstrapped a new cluster ID, and a delayed message then brought back the old one.
  Every voter took the differing ID as proof of a loss. A provisional ID is now no such proof.
