# Measurements

Each entry has the figures of its time. [docs/performance.md](../../docs/performance.md) has the current ones.

- [waits-at-peak-load](waits-at-peak-load.md): What Go clients wait under faults at peak load
- [roofline](roofline.md): The cost of an append, and the hardware's limits
- [read-throughput](read-throughput.md): The speed of replays
- [failover-protections](failover-protections.md): What each failover protection gains by itself
- [api-throughput](api-throughput.md): Throughput of the native and HTTP APIs
- [kafka-speed](kafka-speed.md): Latency and throughput of the Kafka API
- [tls-latency](tls-latency.md): The p99 with TLS at peak load
- [operations](operations.md): A run of the operations guide on virtual machines
- [peak-load](peak-load.md): The baseline, and steady peak load on one machine
- [small-voters](small-voters.md): Peak load on voters with two CPUs and 1 GiB, and real cgroups
- [huge-page-faults](huge-page-faults.md): Stalls from page faults on huge pages
- [faults-on-separate-machines](faults-on-separate-machines.md): What Go clients wait across machines, a trace of a lost zone, and a comparison with v0.1.0
- [failover-on-separate-machines](failover-on-separate-machines.md): Latency, failover and catch-up across machines
- [latency-on-separate-machines](latency-on-separate-machines.md): Each setting's effect across machines, the start of a peak, and follower lag
- [where-the-time-goes](where-the-time-goes.md): Where the time goes at the tenfold load
- [tenfold-load](tenfold-load.md): The tenfold load on the path of blocks
- [soak](soak.md): Measuring growth, the leaks found, and an hour of faults at peak load on 18 machines
- [failure-scenarios](failure-scenarios.md): Measuring failure detection and catch-up
- [cost-of-fixes](cost-of-fixes.md): What the fixes after v0.2.0 cost at peak load
- [one-machine-with-blocks](one-machine-with-blocks.md): Rates and waits on one machine, with blocks, beside v0.3.0
- [conditions](conditions.md): The cost of conditions
- [released-versions](released-versions.md): The manual's figures of v0.1.0 and v0.2.0
- [producer-protocols](producer-protocols.md): What a gateway spends on each protocol
- [cost-of-level-5](cost-of-level-5.md): What the fixes since v0.4.0 cost the write path
