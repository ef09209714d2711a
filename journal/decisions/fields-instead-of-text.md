# Programs decide from fields, and not from messages

## Problem

Seven decisions depended on the wording of an error or a warning. Two were about safety: whether a failed condition is final for every attempt, and whether a voter with a damaged log counts toward a serving majority.

| Text | Now |
|---|---|
| "the append can never be stored" | `problem.VariantDefeatedCondition`, and `permanent` in HTTP |
| "this member cannot obtain the events from the archive" | `problem.VariantArchiveFailure` |
| "the log starts at offset N", and "which had version N" | `problem.VariantBeforeStart`, with both numbers |
| "are damaged" | `Status.IsDamaged` |
| "this gateway is much slower than its peers" | `Status.IsSlow` |
| The warning of a reduced status | `Status.IsReduced` |

## Options

New error codes would have been simpler than a variant beside the code. But released clients do not retry after a code that they do not know, and users already handle `lagging` and `version_conflict`.
The variant is an addition to wire version 4, which was not released.

The text had one property that the field did not get by itself: the tag with which a gateway checks its relay covered it. The tag now covers the variant too.

## What still reads text

- A member of v0.3.0 states an archive failure and damage only in text. `InferVersion3Variant` and `Status.HasDamage` read that, and the archive failure keeps its wording for clients of that release.
- `net/http` reports a failed TLS handshake only as a line for its logger. The line's prefix selects how it is logged.
