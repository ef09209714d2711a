# The dashboard and metrics

## Problem

The dashboard must show 635 members, lag, rate and latency from any member, also without a quorum, and an idle cluster must not pay for it.

## Options (derived, not measured)

| Source of the data | Cost | Verdict |
|---|---|---|
| The browser asks each member | Needs CORS, which the API refuses, and a route from the browser to every host | No |
| Members gossip their offsets and latency | Every record changes each second, so gossip is never quiet, with or without a viewer | No |
| The serving member asks the 35 replicas on each refresh | 35 connections a second while a page is visible, and nothing otherwise | Chosen |

Gateways are not asked, so the page shows the leader's commit latency and not the producers'. Prometheus has the latter, summed over gateways.
Timing an append allocates nothing, because the observation is pooled with its bound callback. Gauges are derived from the status at each scrape,
so `/metrics` and `/v1/status` cannot disagree.

`docs/dashboard.png` was taken at peak load on one machine, 25 s after the leader was killed and just after it had rejoined.

## Mistakes

- `transfer-leader --to` a voter that had just been killed made the idle leader resign, and a third voter won. The successor's last reply was
  recent and its log was complete. A named successor must now answer after the request.
- The first disk alert extrapolated free space, and so was pending on every healthy voter whose local window was still filling.
- Prometheus first needed a `read` token, which can also read events and move cursors. The `monitor` scope replaces it.
