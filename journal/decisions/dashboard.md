# The dashboard and metrics

## Problem

The dashboard must show 635 members, lag, rate and latency from any member, also without a quorum, and an idle cluster must not pay for it.

## Options (derived, not measured)

| Source of the data | Cost | Verdict |
|---|---|---|
| The browser asks each member | Needs CORS, which the API refuses, and a route from the browser to every host | No |
| Members gossip their offsets and latency | Every record changes each second, so gossip is never quiet, with or without a viewer | No |
| The serving member asks the 35 replicas on each refresh | 35 connections a second while a page is visible, and nothing otherwise | Chosen |

Timing an append allocates nothing, because the observation is pooled with its bound callback. Gauges are derived from the status at each scrape,
so `/metrics` and `/v1/status` cannot disagree.

`docs/dashboard.png` was taken at peak load on one machine, about 30 s after the leader was killed. It had rejoined by then.

## The first page misled during incidents

It had been tested for what it shows after a fault, and not for what it claims during one.

**Rate.** The page divided the log's growth by the time between two answers in the browser. A paused follower delays an answer by 800 ms, after the voters have
already given their offsets, so a steady 1,000 a second showed as 562 and then 4,482. Each status now has the member's own monotonic clock, and the page takes
the median of the voters' rates. The same fault shows 940 to 1,036, and the load itself varies from 965 to 1,066. Smoothing over 5 s would have hidden real stalls too.

**Latency.** A paused leader proposes nothing, so its time from proposal to commit showed 12 ms while producers waited 900. Only gateways see that wait.

| Source of the waits | Cost (derived) | Verdict |
|---|---|---|
| The serving member alone | None, but a follower has no appends | No |
| All 600 gateways | 600 connections a second from a member with one thread | No |
| Gateways report to the leader | A wire change, traffic without a viewer, and no data while the leader is the fault | No |
| The voters and 16 gateways | 16 more connections a second while a page is visible | Chosen |

A 900 ms pause now shows as a p99 of 939 ms. The sample can miss one slow gateway, which gossip marks instead. Adding the marked ones to the sample would
give 1 of 600 the weight of 1 of 17.

A status has totals, and the page subtracts consecutive ones, so the append path maintains no time window. Prometheus's buckets double, which is too coarse for a chart.
One array of atomic counters, with four buckets for each doubling, now feeds both. Measuring an append takes 122 to 125 ns instead of 145 to 148 (three alternating runs
of `BenchmarkInstrumentedAppend`).

A histogram of answers has two blind spots. During a stall nothing is answered, so the page charts how long pending appends have had no answer. Without a quorum refusals are fast,
and would look like the best latency of the day, so they are counted separately.

**Selection.** Pausing all refreshes during a selection would bring back a stale green summary. Only the selected rows keep their old values, and the page says so.

**Sign-out.** The page reloads itself. Clearing each panel would have to cover every future panel, and each answer in flight.

**Proxies.** A browser sends `Origin` for a module script, and nginx replaces `Host`. Trusting `Sec-Fetch-Site: same-origin` is not enough, because browsers omit that header over plain HTTP
to a remote host. On API paths it would also let a page that has rebound its DNS name to the proxy append. Only the static assets are exempt from the check.

## Mistakes

- `transfer-leader --to` a voter that had just been killed made the idle leader resign, and a third voter won. The successor's last reply was
  recent and its log was complete. A named successor must now answer after the request.
- The first disk alert extrapolated free space, and so was pending on every healthy voter whose local window was still filling.
- To exclude restarts, the page first ignored members that had run for under 3 s. It then said "no appends" at 1,000 a second.
- Lag was measured from the highest end offset in any answer. At peak load a follower answered 30 ms after the leader, which then seemed 2,370 events behind.
- Prometheus first needed a `read` token, which can also read events and move cursors. The `monitor` scope replaces it.
