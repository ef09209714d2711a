# Journal

Each entry records one design decision: the problem, the options with their figures, what failed, and the choice. Models wrote the code and
these entries. An entry's figures are those of its time; [docs/performance.md](../docs/performance.md) has the current ones.

## Replication and recovery

- [raft-core](raft-core.md): Raft with incarnations, so that a voter can recover from a lost disk
- [freshness-marker](freshness-marker.md): How a restarted voter proves that its disk was not rolled back
- [waits-at-peak-load](waits-at-peak-load.md): What Go clients wait under faults at peak load
- [voter-identity](voter-identity.md): Two processes with one name, and directories from another history
- [replicated-state](replicated-state.md): Cursors, tokens and archive records in the log, without offsets
- [commit-stalls](commit-stalls.md): A majority that answers but cannot commit
- [batch-forwarding](batch-forwarding.md): Whether voters should forward the leader's batches

## Appends

- [roofline](roofline.md): The cost of an append, and the hardware's limits
- [sequencer](sequencer.md): When a batch closes, and which goroutine orders it
- [commit-path](commit-path.md): The leader's path from request to acknowledgement
- [leader-throughput](leader-throughput.md): The leader's highest rate, and the backlog of a pause
- [append-chains](append-chains.md): The order of pipelined appends, also around duplicates
- [dependent-appends](dependent-appends.md): An append whose predecessor failed, although its request ID is in the log
- [log-time](log-time.md): Timestamps that one wrong clock cannot move
- [uplink](uplink.md): A member's route to the leader, and the outcome of an attempt
- [relays](relays.md): Fewer packets at the leader, through relays and paced flushing
- [relay-topology](relay-topology.md): Relays on voters, on every host, or connected early, on 40 and 200 hosts
- [slow-relays](slow-relays.md): How a gateway leaves a slow relay, and what it adds to a failover
- [slow-gateways](slow-gateways.md): Who decides that a gateway is slower than its peers
- [relay-receipts](relay-receipts.md): A MAC that keeps a relay from forging receipts
- [overload](overload.md): Reconnect storms, and load above capacity
- [admission](admission.md): One queue in place of the overload controls, and fairness among clients
- [client-isolation](client-isolation.md): Other producers beside a client that waits, resends or scans
- [wakeup-coalescing](wakeup-coalescing.md): Attempts to cut the CPU time of 600 gateways and their leader
- [gateway-threads](gateway-threads.md): One thread on a gateway while that suffices
- [client-budgets](client-budgets.md): Bounds on the memory of all of a member's clients

## Storage

- [segment-format](segment-format.md): Torn writes, damage and start-up time
- [disk-writes](disk-writes.md): Direct or buffered writes
- [topics-and-writers](topics-and-writers.md): New fields in batches that released clients still read, and who creates a topic
- [compression](compression.md): The codec of batches
- [request-id-index](request-id-index.md): The first design of the request ID index
- [index-at-scale](index-at-scale.md): That index at a billion IDs and beyond
- [archive](archive.md): The archive's format and upload protocol
- [lagging-voters](lagging-voters.md): Recovery of a voter behind the local window, with space for one index
- [restore](restore.md): A new cluster from an archive, and its readers
- [restore-from-survivors](restore-from-survivors.md): Merging voters' directories and the archive; unproven events; forks
- [archive-costs](archive-costs.md): Uploads that fail verification; a scrubber that allows tiering
- [archive-safeguards](archive-safeguards.md): Empty voters beside an archive, the upload at shutdown, and removal on a full disk

## Reads

- [feed-tree](feed-tree.md): How followers get batches, and what a reader may see
- [parent-selection](parent-selection.md): Leaving a paused or slow parent, and hedging history requests
- [send-blocks](send-blocks.md): The memory of a send queue
- [background-scheduler](background-scheduler.md): One speed for scrubbing, merges, uploads, scans and resends
- [history-pacing](history-pacing.md): The rate of catch-up and replays beside the live load
- [source-proofs](source-proofs.md): How members and clients tell their cluster from a copy of it
- [reader-convergence](reader-convergence.md): How a lagging reader reaches the tail at peak load
- [read-throughput](read-throughput.md): The speed of replays
- [read-filters](read-filters.md): Filtered pages and `tail --cursor`
- [key-index](key-index.md): An index of keys that followers share, also through the archive
- [cursor-delivery](cursor-delivery.md): When `tail --cursor` may count an event as delivered
- [cursor-quotas](cursor-quotas.md): Abandoned cursors and random group IDs
- [reads-by-time](reads-by-time.md): A future `since`, and Kafka's search by time

## Failure detection

- [leader-witness](leader-witness.md): Distinguishing a paused leader from a dead one through its kernel
- [adaptive-failover](adaptive-failover.md): Timeouts fitted to the leader's heartbeats, and the switch that replaces a paused leader
- [slow-leader](slow-leader.md): When a leader that is alive but slow transfers, and how it knows that another voter is better
- [failover-protections](failover-protections.md): What each failover protection gains by itself
- [gossip-cost](gossip-cost.md): Gossip's traffic, timers and convergence; a starved host
- [gossip-verdicts](gossip-verdicts.md): Which members may declare a death
- [gossip-starvation](gossip-starvation.md): Members that are starved of CPU
- [gossip-mass-failure](gossip-mass-failure.md): A census when most members fail at once, and phi's part in gossip
- [gossip-impairments](gossip-impairments.md): Naming members that are late, lossy, starved or without UDP
- [verdict-cost](verdict-cost.md): The cost of a voter's death to the other members

## APIs and clients

- [api-throughput](api-throughput.md): Throughput of the native and HTTP APIs
- [http-appends](http-appends.md): The cost of an append over HTTP
- [text-forms](text-forms.md): Text and JSON beside base64, and inputs that `append` refuses
- [http-uploads](http-uploads.md): Order, memory and parsing of JSON Lines uploads
- [client-failover](client-failover.md): When the Go client changes server
- [client-append-cost](client-append-cost.md): The CPU cost of many concurrent appends in the Go client
- [client-hedging](client-hedging.md): How the Go client leaves a slow or silent server, and shares its retries
- [append-command](append-command.md): Request IDs of `quorlog append`
- [kafka-producers](kafka-producers.md): Idempotent Kafka producers on request IDs
- [kafka-partitions](kafka-partitions.md): Partitions as views of the log, and request IDs in a header
- [kafka-routing](kafka-routing.md): Which member serves a Kafka client
- [kafka-speed](kafka-speed.md): Latency and throughput of the Kafka API

## Security

- [tls-transport](tls-transport.md): TLS on non-blocking sockets
- [name-resolution](name-resolution.md): Host names that keep working without DNS
- [tls-latency](tls-latency.md): The p99 with TLS at peak load
- [tls-storm](tls-storm.md): The reconnect storm with TLS, and 600 saturated gateways
- [gossip-authentication](gossip-authentication.md): Forged and replayed gossip
- [token-limits](token-limits.md): Limits on topics, request IDs and cursors; owners of cursors
- [token-leases](token-leases.md): Revocation on members that are cut off, paused or restored
- [tokens](tokens.md): Clients' tokens and their revocation

## Operations

- [local-cluster](local-cluster.md): 635 processes from `quorlog dev`
- [dashboard](dashboard.md): The dashboard and metrics
- [upgrades](upgrades.md): Wire versions and the feature level, beside a release that has neither
- [operations](operations.md): A run of the operations guide on virtual machines

## Measurement

- [load-generator](load-generator.md): Open-loop load and its verification
- [peak-load](peak-load.md): The baseline, and steady peak load on one machine
- [memory-limits](memory-limits.md): Sizing a member from its memory limit
- [small-voters](small-voters.md): Peak load on voters with two CPUs and 1 GiB, and real cgroups
- [huge-page-faults](huge-page-faults.md): Stalls from page faults on huge pages
- [faults-on-separate-machines](faults-on-separate-machines.md): What Go clients wait across machines, a trace of a lost zone, and a comparison with v0.1.0
- [failover-on-separate-machines](failover-on-separate-machines.md): Latency, failover and catch-up across machines
- [latency-on-separate-machines](latency-on-separate-machines.md): Each setting's effect across machines, the start of a peak, and follower lag

## Verification

- [simulator](simulator.md): The deterministic simulator
- [shared-decoding](shared-decoding.md): Many filtered readers on one member
- [shared-node](shared-node.md): The voter's decisions in the simulator, the race after a leader's exit, and simulated slow members
- [planted-bugs](planted-bugs.md): Whether the tests detect a removed safety rule
- [safety-model](safety-model.md): The argument for recovery, the four faults that it exposed, and the exhaustive model
- [test-stress](test-stress.md): Tests on contended CPUs, and late refusals in a partition
- [soak](soak.md): Measuring growth, the leaks found, and an hour of faults at peak load on 18 machines
- [fault-injection](fault-injection.md): Faults in an unmodified binary
- [operator-mistakes](operator-mistakes.md): Wrong directories, duplicate names and clock steps as faults; what Go clients wait
- [producer-waits](producer-waits.md): A load of default Go clients, and delay without netem
- [failure-scenarios](failure-scenarios.md): Measuring failure detection and catch-up
- [audit](audit.md): Checks of the promises with an independent client
- [assumptions-storage](assumptions-storage.md): Assumptions about Linux, S3 and libraries, compared with their sources
- [assumptions-kafka](assumptions-kafka.md): Assumptions about Kafka, compared with its source
- [assumptions-network](assumptions-network.md): Assumptions about TCP, Linux and libraries, compared with their sources
- [package-tree](package-tree.md): Directories for the subsystems
