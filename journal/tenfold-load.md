# The tenfold load on the path of blocks

## The questions

With [blocks](blocks.md), one 32-core machine no longer saturates the leader: its gateways and generator run out of CPU first. Three questions therefore need separate machines,
the same seventeen of 8 cores as in [the first table](where-the-time-goes.md).

1. At 700,000 appends a second through 600 gateways, which role is the limit now, and where does its time go?
2. Do the leader's links, the voters' disks and the twelve followers keep up, when each has a machine of its own?
3. With the voters in three regions, how many round trips does a commit take at 140,000 a second?

The first trial found the twelve load hosts full. A second one therefore has 24, and asks two more questions.

4. What limits the cluster once the load hosts have idle cores?
5. Should the leader send two copies from a fixed rate on, instead of waiting for a congestion?

The last trial repeats the measurement on the final code, for two minutes, and beside v0.3.0.
