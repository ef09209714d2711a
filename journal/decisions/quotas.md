# Quotas

## Problem

One depot's token stored 1.17 million events in 10 s, and no metric named it. A count on each gateway would allow 600 times the rate.

## Where the decision is made

| Option | Result |
|---|---|
| The leader counts arriving blocks, and names tokens to throttle in its replies | Not built. A member learns of a throttle only from a reply, so each of 600 gateways lets a first burst through. At a quota of 10, one append each is a debt of a minute. |
| The leader refuses the excess | Not built. It is exact, but a refusal costs a chain all its later appends, and the member cannot make a Kafka batch wait without outlasting the check of its epoch. |
| **A member sends only what the leader has permitted** | Exact with any number of gateways. No copy exists before the permit, so `refused` needs no new rule, and the forwarder and the sequencer are unchanged. |

The price is a round trip. A steady flow avoids it with a spare, which it refills at half. A token that a balancer spreads thinly over all gateways gets no useful spare:
950 appends a second took 3, 22 and 906 calls a second through 1, 8 and 600 gateways. The leader's cost of such calls at peak load was not measured.

All spares of an account share 400 ms of its quota. A fixed spare for each flow would let eight gateways save 4 s of it for a later burst.

Amounts are time, so the leader needs no list of quotas, and both limits share one count. The count's key includes the quota, or a debt under a mistyped quota would block its replacement.

## Refunds and long waits

Duplicates and refusals first counted, so a resent upload could spend every attempt on its stored lines (hang-3102). These options were compared by reasoning; only the last was built.

| Where a refund goes | Consequence |
|---|---|
| The flow's balance | The leader's debt remains for other flows, and a long run of duplicates saves all its turns for one burst. |
| The leader | Each duplicate still waits for a turn, which takes seconds beside 40 producers. |
| **The flow's queue, up to one turn, and otherwise the leader** | A run of duplicates takes one turn, and then one round trip for each turn's worth. |

A permit covers both limits. Refunding the larger cost would let a duplicate with many events pay for a new append with many bytes, so a refund is only what both limits can return.
It travels in a demand field that v0.4.0 ignores, and needs no feature level. The price is that a quota no longer bounds a flood of duplicates; flow control does.

Reserving every turn, however distant, would keep the order (hang-3103), but callers that leave would waste any amount of the quota. So turns are reserved 3 s ahead, and later flows are queued without a charge.

## The token's format

The quota first had a new version of the claims, so that a member of v0.3.0 would refuse it. A run with the released binary showed that its clients decode their own token, and refused it too.
The quota is now written as further scopes, which they ignore. No such member can serve a cluster at feature level 4, which the creation needs. Those clients get `overloaded`, because they retry no unknown code.

## Faults of an earlier implementation

It was reviewed, and lost before it was merged.

| Fault | What prevents it |
|---|---|
| A throttled Kafka batch with request IDs was stored long after the check of its epoch. | The connection waits before that check, and then counts as just arrived. It pays for what the headers state, and afterwards for what decompression adds. |
| A backlogged `Producer` starved single appends of its token. | Single appends have a second count at half of the rate, which never exceeds the first. Alone they get all of it, and beside a backlog half. |
| Any token could read the busiest names. | They are in a second registry and on a route of their own, both for the `monitor` scope. |

## Measurements

`go test -run '^$' -bench BenchmarkQuota -benchtime 1x ./internal/testing/e2e` floods four gateways for 10 s with a quota of 1,000. The first burst makes 1.1 the ideal.
HTTP alone stored 1.09 of the quota, `Append` 1.09, `Producer` 1.10 and franz-go 1.10, in one run each. The last three together showed two faults of the first version:

| Shares | `Append` | franz-go | `Producer` | Sum |
|---|---|---|---|---|
| A turn is at least the flow's own first append | 0.54 | 0.54 | 0.12 | 1.20 |
| A turn is at least any flow's recent first append, and delays double while single appends use their half (two runs) | 0.54, 0.55 | 0.31, 0.31 | 0.24, 0.27 | 1.09, 1.13 |

The first change evens out the turns. The second keeps reserved turns from being used at the full rate beside the other class. They were not measured apart.

## The busiest names

The leader samples appends by their bytes, with a stride that grows during each period of 5 s. It is exact on a quiet cluster, and takes 1.6 ns an append at 700,000 a second
(`BenchmarkObserveRequests`, with its block in the cache). Exact counts would cost a lock, two map lookups and a scan of the events for every append.
