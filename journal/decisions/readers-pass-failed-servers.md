# Readers get past silent and cut-off servers

Two bugs let a reader use up its timeout although a server could have answered.

**promise-511.** `tail --timeout 1s` beside three paused voters. Connection attempts started after 150, 300 and 600 ms, so the fourth server was never tried.
The doubling stays, because more handshakes prolong one that lacks CPU time. Near a deadline the delay is now at most a sixth of the remaining time, and at least 75 ms.
With the default timeout of 30 s that changes nothing.

**promise-530.** A `read` that lost its follower tried two voters and a gateway of a partitioned zone. Each waited 5 s to catch up, without a leader. Skipping every server
without a leader was rejected: follower reads must work without a quorum, and all readers would then dial all servers. Such a server now gets 1 s to confirm the reader's
position while another has not failed. The case takes 5.1 s, and failed after 10.7 s before.
