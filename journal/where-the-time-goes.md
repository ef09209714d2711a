# Where the time goes at the tenfold load

## The question

Before the write path is redesigned: at 700,000 appends a second through 600 gateways, which machines are busy, with what, and which finish last?
One 32-core machine cannot answer that, because its gateways, generator and voters compete for the same CPUs and share one disk.
The smallest cluster that can has five voters of 8 cores, and twelve such hosts for the gateways and generators.
A second question needs the same machines: does goodput still fall beyond the capacity, now that [expiring appends are refused](overload-collapse.md)?
