# A queue in front of the leader outlasted the timeout and sustained itself

- **Found by:** A developer, while reproducing [hang-160](hang-160-overload-burst.md) at a small scale.
- **Symptom:** After a burst of retrying producers, nothing was acknowledged until they gave up. The leader kept committing, almost every attempt ended as `outcome_unknown`, and almost none was refused.
  It happened with all voters on one CPU, and every time behind a slow link from the gateways to the leader.
- **Cause:** The queue was in sockets, where the leader neither sees it nor counts it against an append's timeout. Once it exceeded the clients' timeout, each append expired on its gateway before the reply.
  Expiry freed the window, so the gateway sent as fast as retries arrived. It dropped the late replies with their marks, took the silence for a stall, and so refused nothing.
- **Fix:**
  - An expired append stays in the window, without its payload, until its reply or a change of the route. That reply counts like any other.
  - A reply is overdue if its latency exceeds both the append's timeout and 1.5 s. It counts as a mark, which lasts while the member refuses appends.
  - During that congestion, the base latency is at most 100 ms plus a sixteenth of the time since the last overdue reply, because unmarked replies had measured the queue. No stall excuses a backlog, and duplicates occupy the window.
- **What failed:** Closing the window until the expired appends were answered only made the collapse periodic. So did exempting a sender with four duplicates in a row, which the retries of expired appends all are.
  A threshold of 1 s from the first copy throttled a path with a true latency of 1.5 s for good.
- **Cost:** The queue that exists at the first overdue reply must still drain, and its appends are then sent once more. Goodput is therefore low for several seconds.
  If a path's true latency exceeds 1.5 s and some clients' timeouts, the member also limits and refuses its other clients. No format changes.
- **Tests:** `expiry_test.go` in `internal/write/forward`, and the case `overload_before_the_leader_drains`. Without the fix, 6,034 of its 7,500 appends failed after 45 s. With it, the backlog drains in 17 s.
