# Operator views state what a member knows

A model tester who operated the cluster as a new user found several false statements. Each took a nearby fact for the one that it displayed.

| Statement | What it was computed from | What it uses now |
|---|---|---|
| `status`: "No quorum", while appends commit | The voters that the CLI reaches | Those, or else a member's claim that a lookup has confirmed |
| `status`: the same, beside two refused processes | Gossip's voters | The slots |
| Dashboard: "3 of 3 voters alive" of five | Gossip's voters, which a power cut resets | The slots |
| Elections: a gap of 81 ms for an outage of 9 s | The winner's last commit, which was its replay after a reboot | Only commits of a term whose leader the voter followed, and none that follows the resignation |
| Elections: "transferred" for a lost quorum | A resignation, once the old leader had forgotten its reason | A resignation that names a successor |
| Dashboard: events after sign-out | A page from the back/forward cache | The page hides itself when it is left, and loads again when it returns |

**Quorum.** A gateway's own `has_quorum` stays true for a moment after a majority dies, so `status` cannot just repeat it. The leader confirms a lookup of an absent request ID with
a majority, and any token may send one. It runs only if the silent voters could complete a majority, and adds at most 2 s. A token with a request ID prefix may not look the probe up, and gets the claim.

**Gap.** The longest measurement would be that of a voter that was cut off, and the shortest that of one that was paused. Joining one voter's last commit to another's first
would add their clocks' skew to every gap, and most gaps are tens of milliseconds.

**Back/forward cache.** `Cache-Control: no-store` is only a hint to that cache, so the page does not rely on it. The test proves that the page came from the cache with a listener that a new document lacks.

**Token expiry.** An expired token got 401 for every append, and nothing reported it. The leader's list could give notice, but it cannot tell whether a renewed token
has reached its client, or whether a token is used at all. So each member reports the tokens that its own clients use. A fixed notice of 7 days would warn permanently of
one-hour tokens, so it is at most a quarter of the time for which the member knows the token. The cost is a shorter notice after a restart. Only tokens with a valid signature are named, so a stranger cannot
write to the log or the warnings. Gateways see most tokens, so `status` now also collects their warnings.
