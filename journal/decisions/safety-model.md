# The safety argument and its model

## Problem

The evidence for recovery was random schedules and scripts. A script covers only a schedule that someone thought of, and random seeds miss
a third of the planted bugs ([planted-bugs](planted-bugs.md)). The rules for [voter identity](voter-identity.md) then added exceptions to the merge of
incarnations, on which the whole argument rests. Nobody had written that argument down, so nobody could tell whether an exception broke it.

## What writing it found

Each step of `docs/safety.md` was compared with the code. Four steps did not hold, and the seeds had found none of them. Each was reproduced
by a script before its fix.

| Fault | Schedule | Result | Fix |
|---|---|---|---|
| A disputed report outlived its incarnation | B is wiped. C answers its fence, reboots, drops the fence, and acknowledges. After another reboot, C's ask tells B the new incarnation, and the old report arrives. The trusted peers then state an incarnation that B already has, so nothing is erased. | P1, with one wipe and two reboots | A disputed report is erased whenever a trusted peer states a higher incarnation. |
| An intact process outranked its replacement | E restarts with a marker and a new address, and is cut off during its fence. A replacement takes the same number and a lower nonce. E returns, and recovers from its own disk and two peers. | P1; v0.1.0 has the same logic | An intact process loses ties, and takes one number. |
| A marker covered an old image | A volume moves to another host and is rolled back. Answering fences there raises its state counter. It returns to the first host's marker. | P4; v0.1.0 has the same logic | The marker has a hash of the hard state. |
| A copy reply spread a fork's vector | Any voter answers a copy request, but the reply was treated as proof of a fence. The restoring voter became trusted with the fork's incarnations. | Every intact voter was superseded | A copy reply is no more credible than its sender. |

For the second fault, three other fixes failed on paper. Letting a replacement skip a number, or giving the two kinds odd and even numbers, fails because
the intact process takes a further number after each timeout. Keeping its number and changing only the nonce gives a copy of the cluster the same numbers as the original
at every voter, which the quarantine reads as a conflict. Not trusting a marker at a new address would make three changed addresses wait for all five voters.

The planted bug `forked-tail-is-copied` was detected by nothing: the script's empty voter was too far behind to copy any tail. A new script has a voter that lacks one batch.

## Options for the model

| Option | Judgement |
|---|---|
| Search over `raft.Replica` itself | It cannot drift from the code. But its state has timers, random nonces and write queues, so almost no two states are equal. Not built. |
| TLA+ and TLC | It needs Java in CI, and a second language. Not built. |
| A restatement in Go, with states of single bytes | Chosen. It visits about 200,000 states a second on one shared core. |

What kept the state space small:

- There is no set of messages in flight. A message is built from the sender's current state, and arrives at once or never. A budget lets one or two arrive at any later time.
- The ask is not modelled. A voter takes the next number, and learns of a higher one like any superseded process. This allows more behaviours than the code has.
- Rules that only delay are free choices.
- I3 fails as soon as a majority could elect the wrong leader, so most searches with five voters need no election.
- With five voters the bounds name the target of each fault, which gives most of what a symmetry reduction would.

| Search with five voters | States |
|---|---|
| Two wipes | 1,805,821 |
| The same, with no append to two of the voters | 105,085 |
| A wipe, two reboots and a delayed report | over 4,000,000; stopped |
| The same, with those two lagging voters, no copy replies, and presence from one voter | 3,137,184 |
| The same, with only that voter's reports delayed | 932,782 |

## Results

The default searches visit 3,427,545 states and the larger ones 17,455,392, with no violation. With the 19 removals the default ones took 15 s on 2 cores of a busy machine. Without the fixes for the
first two faults, the model finds both; the first takes 15 steps. It has no marker counters and no forks, so it could not have found the other two.

It also showed an assumption of `--attest-not-restored` that was not stated. If a replacement fences while an attested voter of that name recovers, a committed
batch is lost in 9 steps. Unlike a marker, an attestation says nothing about whether the stored incarnation was ever fenced. The command now states this assumption.

## Wrong guesses

- Three voters seemed enough. With three, every recovery fences both peers and a single answer completes a quorum, so the searches that were tried with three voters did not
  notice the removal of any rule that erases an earlier answer. Those need five.
- The first election search with five voters noticed no removal at all. One voter had a longer log and refused both candidates, so two majorities never formed.
  Requiring a violation for each rule is what exposed it.
- A copied directory, a reboot and two incarnation numbers looked like a small step from one number, which has 348,672 states. It was stopped at 26 GB of memory.
  A search now fails at 10 million states.
