# Tails pull their pages

## Problem

`Reader.Tail` took a callback, and up to seven layers wrapped it. A layer could pause or end the layers below only by failing its callback. Four private errors did that:
`errPageDiscarded` and `errTailSuspended` were each followed by a keep-alive loop and a restart, and `errUntilReached` and `errTableComplete` ended a tail. The feed had to tell its callback's errors from its own.

## Options

| Option | Result |
|---|---|
| `iter.Pull` around the callbacks | Not built. It adds a goroutine for each tail and layer, and leaves the callbacks. |
| `NextPage(ctx)` | Not built. A replay's read-ahead outlives each call, so it needs the context of the whole tail. |
| `OpenTail(ctx, from)`, with `NextPage` and `Close` | Chosen |

Each layer returns one page for each call, and the APIs run the only loop. The four errors are gone. A layer that waits returns an empty page after a second, which is all that remains of the keep-alive loops.

The expectation that no tail would be restarted was wrong. A reader that waits for memory or for the scheduler must hold no read-ahead, so it still closes its source and opens it again.
`suspendableTail` does that for both. State that lived in local variables is now in fields, so the product code grew by about 430 lines.

## Measurements

Before and after alternately, in two series on an idle 32-core machine:

| Benchmark | Before | After |
|---|---|---|
| `BenchmarkReplayThroughFollower` of `read/feed`, ms | 102, 83, 94; 103, 83, 79, 78, 80 | 109, 100, 97; 82, 79, 80, 88, 84 |
| `BenchmarkFilteredTails/partition`, median lag in ms | 12, 12, 12; 69, 11, 11, 11, 11 | 12, 11, 13; 11, 11, 11, 12, 11 |
| The same, p99 | 52, 86, 76; 290, 58, 43, 61, 61 | 61, 117, 138; 43, 44, 55, 99, 54 |

Neither the times nor the allocations show a change beyond the spread between runs.
