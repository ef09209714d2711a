# Uploads and scrubs that cost money

## An object that fails its verification

A bucket that accepted uploads and refused reads, as it does without `kms:Decrypt`, got the same 32 MiB object from every voter about once a second. A versioned bucket keeps each copy.
A store that loses or changes what it accepts caused the same loop, in uploads and in repairs.

| Option | Result |
|---|---|
| Back off after every failure | Also delays the recovery from an ordinary outage, in which no attempt stores anything. From 1 s, five voters still upload about 25 copies in the first minute. |
| **Delay only after an accepted upload fails its verification** | An unreadable object is read again each second, which costs one small request and notices the repair at once. A damaged one must be written again, so that backs off from 1 s to 10 minutes. |

In 30 simulated minutes a voter now uploads an unreadable object once, and a lost one at most 12 times.

## The scrubber

It read every object within three weeks, and a store that tiers by access moves an object only after a month without a read. A slower pass would still promote every object in turn.
`--archive-scrub AGE` limits the pass to recent objects. The search for the oldest of them reads only newer indexes, because an index refers only to earlier objects.
The default stays `all`: a lost object that nobody notices is worse than a higher bill.
