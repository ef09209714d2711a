# Journal

Each entry records one design decision: the problem, the options with their figures, what failed, and the choice. Models wrote the code and
these entries. An entry's figures are those of its time; [docs/performance.md](../docs/performance.md) has the current ones.

This page lists the decisions. [Measurements](measurements/README.md) and [bugs and audits](bugs/README.md) have their own lists.

## Replication and recovery

- [raft-core](decisions/raft-core.md): Raft with incarnations, so that a voter can recover from a lost disk
- [freshness-marker](decisions/freshness-marker.md): How a restarted voter proves that its disk was not rolled back
- [voter-identity](decisions/voter-identity.md): Two processes with one name, and directories from another history
- [replicated-state](decisions/replicated-state.md): Cursors, tokens and archive records in the log, without offsets
- [commit-stalls](decisions/commit-stalls.md): A majority that answers but cannot commit
- [batch-forwarding](decisions/batch-forwarding.md): Whether voters should forward the leader's batches
- [cluster-fork](decisions/cluster-fork.md): Forking a cluster
- [one-successor](decisions/one-successor.md): Choosing one of two successors
- [explicit-creation](decisions/explicit-creation.md): Explicit creation, and a pinned cluster ID
- [generations-and-epochs](decisions/generations-and-epochs.md): Generations and the cold-start epoch replace takeovers and proofs of origin
- [voter-assignments](decisions/voter-assignments.md): Voter assignments in the server
- [proof-of-origin](decisions/proof-of-origin.md): Directories of clones that have no epoch

## Appends

- [sequencer](decisions/sequencer.md): When a batch closes, and which goroutine orders it
- [commit-path](decisions/commit-path.md): The leader's path from request to acknowledgement
- [leader-throughput](decisions/leader-throughput.md): The leader's highest rate, and the backlog of a pause
- [append-chains](decisions/append-chains.md): The order of pipelined appends, also around duplicates
- [dependent-appends](decisions/dependent-appends.md): An append whose predecessor failed, although its request ID is in the log
- [log-time](decisions/log-time.md): Timestamps that one wrong clock cannot move
- [uplink](decisions/uplink.md): A member's route to the leader, and the outcome of an attempt
- [relays](decisions/relays.md): Fewer packets at the leader, through relays and paced flushing
- [relay-topology](decisions/relay-topology.md): Relays on voters, on every host, or connected early, on 40 and 200 hosts
- [slow-relays](decisions/slow-relays.md): How a gateway leaves a slow relay, and what it adds to a failover
- [slow-gateways](decisions/slow-gateways.md): Who decides that a gateway is slower than its peers
- [relay-receipts](decisions/relay-receipts.md): A MAC that keeps a relay from forging receipts
- [overload](decisions/overload.md): Reconnect storms, and load above capacity
- [admission](decisions/admission.md): One queue in place of the overload controls, and fairness among clients
- [client-isolation](decisions/client-isolation.md): Other producers beside a client that waits, resends or scans
- [wakeup-coalescing](decisions/wakeup-coalescing.md): Attempts to cut the CPU time of 600 gateways and their leader
- [gateway-threads](decisions/gateway-threads.md): One thread on a gateway while that suffices
- [client-budgets](decisions/client-budgets.md): Bounds on the memory of all of a member's clients
- [overload-collapse](decisions/overload-collapse.md): Retries with short timeouts sustained an overload
- [blocks](decisions/blocks.md): Blocks between members and the leader
- [stated-flow-control](decisions/stated-flow-control.md): The leader states the credit, and members measure only their link
- [read-gate](decisions/read-gate.md): A backlog waits in the sockets, oldest first
- [gateway-memory](decisions/gateway-memory.md): A small gateway's memory in an overload
- [leader-clients](decisions/leader-clients.md): One queue for a leader's own clients
- [quotas](decisions/quotas.md): A token's rate across all gateways
- [leader-cpu](decisions/leader-cpu.md): The leader's time for an append
- [padding](decisions/padding.md): A duplicate stays in its sender's frame
- [striping](decisions/striping.md): Several TCP streams for one connection
- [gateway-rounds](decisions/gateway-rounds.md): A gateway serves its sockets in rounds, and reuses its memory
- [acknowledged-predecessors](decisions/acknowledged-predecessors.md): The successor of an acknowledged append
- [conditions](decisions/conditions.md): Versions of keys, fences and cursor moves

## Storage

- [segment-format](decisions/segment-format.md): Torn writes, damage and start-up time
- [disk-writes](decisions/disk-writes.md): Direct or buffered writes
- [topics-and-writers](decisions/topics-and-writers.md): New fields in batches that released clients still read, and who creates a topic
- [compression](decisions/compression.md): The codec of batches
- [request-id-index](decisions/request-id-index.md): The first design of the request ID index
- [index-at-scale](decisions/index-at-scale.md): That index at a billion IDs and beyond
- [archive](decisions/archive.md): The archive's format and upload protocol
- [lagging-voters](decisions/lagging-voters.md): Recovery of a voter behind the local window, with space for one index
- [restore](decisions/restore.md): A new cluster from an archive, and its readers
- [restore-from-survivors](decisions/restore-from-survivors.md): Merging voters' directories and the archive; unproven events; forks
- [archive-costs](decisions/archive-costs.md): Uploads that fail verification; a scrubber that allows tiering
- [archive-safeguards](decisions/archive-safeguards.md): Empty voters beside an archive, the upload at shutdown, and removal on a full disk
- [stated-restore](decisions/stated-restore.md): Manifests, and a restore with a stated end
- [superseding](decisions/superseding.md): Superseding, and followers as sources
- [archived-index](decisions/archived-index.md): The request ID index in the archive, and checkpoints
- [index-throughput](decisions/index-throughput.md): The index's maintenance at two million IDs a second
- [trim](decisions/trim.md): Trims, retention and deletion
- [stated-trims](decisions/stated-trims.md): A trim states what it removes
- [bucket-calls](decisions/bucket-calls.md): One deadline and retry policy for a bucket

## Reads

- [feed-tree](decisions/feed-tree.md): How followers get batches, and what a reader may see
- [parent-selection](decisions/parent-selection.md): Leaving a paused or slow parent, and hedging history requests
- [send-blocks](decisions/send-blocks.md): The memory of a send queue
- [background-scheduler](decisions/background-scheduler.md): One speed for scrubbing, merges, uploads, scans and resends
- [history-pacing](decisions/history-pacing.md): The rate of catch-up and replays beside the live load
- [source-proofs](decisions/source-proofs.md): How members and clients tell their cluster from a copy of it
- [reader-convergence](decisions/reader-convergence.md): How a lagging reader reaches the tail at peak load
- [read-filters](decisions/read-filters.md): Filtered pages and `tail --cursor`
- [pulled-tails](decisions/pulled-tails.md): Each layer of a tail returns one page for each call
- [key-index](decisions/key-index.md): An index of keys that followers share, also through the archive
- [cursor-delivery](decisions/cursor-delivery.md): When `tail --cursor` may count an event as delivered
- [cursor-quotas](decisions/cursor-quotas.md): Abandoned cursors and random group IDs
- [reads-by-time](decisions/reads-by-time.md): A future `since`, and Kafka's search by time
- [latest-time-of-a-batch](decisions/latest-time-of-a-batch.md): Reads by time while clocks disagree
- [archive-read-ahead](decisions/archive-read-ahead.md): Reading the archive ahead of a replay
- [cursor-reservations](decisions/cursor-reservations.md): A distant writer reserves a cursor
- [readers-pass-failed-servers](decisions/readers-pass-failed-servers.md): Readers get past silent and cut-off servers

## Failure detection

- [leader-witness](decisions/leader-witness.md): Distinguishing a paused leader from a dead one through its kernel
- [adaptive-failover](decisions/adaptive-failover.md): Timeouts fitted to the leader's heartbeats, and the switch that replaces a paused leader
- [slow-leader](decisions/slow-leader.md): When a leader that is alive but slow transfers, and how it knows that another voter is better
- [gossip-cost](decisions/gossip-cost.md): Gossip's traffic, timers and convergence; a starved host
- [gossip-verdicts](decisions/gossip-verdicts.md): Which members may declare a death
- [gossip-starvation](decisions/gossip-starvation.md): Members that are starved of CPU
- [gossip-mass-failure](decisions/gossip-mass-failure.md): A census when most members fail at once, and phi's part in gossip
- [gossip-impairments](decisions/gossip-impairments.md): Naming members that are late, lossy, starved or without UDP
- [verdict-cost](decisions/verdict-cost.md): The cost of a voter's death to the other members

## APIs and clients

- [http-appends](decisions/http-appends.md): The cost of an append over HTTP
- [text-forms](decisions/text-forms.md): Text and JSON beside base64, and inputs that `append` refuses
- [http-uploads](decisions/http-uploads.md): Order, memory and parsing of JSON Lines uploads
- [client-failover](decisions/client-failover.md): When the Go client changes server
- [client-append-cost](decisions/client-append-cost.md): The CPU cost of many concurrent appends in the Go client
- [client-hedging](decisions/client-hedging.md): How the Go client leaves a slow or silent server, and shares its retries
- [append-command](decisions/append-command.md): Request IDs of `quorlog append`
- [kafka-producers](decisions/kafka-producers.md): Idempotent Kafka producers on request IDs
- [kafka-partitions](decisions/kafka-partitions.md): Partitions as views of the log, and request IDs in a header
- [kafka-routing](decisions/kafka-routing.md): Which member serves a Kafka client
- [conditions-that-a-request-must-state](decisions/conditions-that-a-request-must-state.md): A request states the condition that only its sender knows
- [exports-state-their-appends](decisions/exports-state-their-appends.md): Exports state the size of each append, and copies name Kafka records by index
- [kafka-honour-or-refuse](decisions/kafka-honour-or-refuse.md): What a Kafka client asks for is honoured or refused
- [kafka-large-requests](decisions/kafka-large-requests.md): Large Kafka requests are scanned, and charged for their entries
- [kafka-replicated-groups](decisions/kafka-replicated-groups.md): Kafka groups and commit metadata in the replicated state
- [partition-counts](decisions/partition-counts.md): The voters count each partition's events
- [dense-kafka-offsets](decisions/dense-kafka-offsets.md): Numbers in the batch, a search tree in the log, their costs, and kafka-go's suite
- [topic-changes](decisions/topic-changes.md): Deleting topics and adding partitions, with a tombstone and a lease
- [requiring-wire-version-3](decisions/requiring-wire-version-3.md): Members and clients need wire version 3
- [kafka-python-iterator](decisions/kafka-python-iterator.md): kafka-python's iterator
- [append-front-ends](decisions/append-front-ends.md): The cost of an append in the native and HTTP servers
- [client-sender](decisions/client-sender.md): One sender in the Go client
- [client-public-types](decisions/client-public-types.md): The Go client declares its own types, and converts them without a copy
- [kafka-producer-state-machine](decisions/kafka-producer-state-machine.md): A Kafka producer's batches are decided in one state machine

## Security

- [tls-transport](decisions/tls-transport.md): TLS on non-blocking sockets
- [name-resolution](decisions/name-resolution.md): Host names that keep working without DNS
- [tls-storm](decisions/tls-storm.md): The reconnect storm with TLS, and 600 saturated gateways
- [gossip-authentication](decisions/gossip-authentication.md): Forged and replayed gossip
- [withdrawn-features](decisions/withdrawn-features.md): Five features that are only in the history
- [audit-trail](decisions/audit-trail.md): Who changed what, and why a flood is refused
- [token-limits](decisions/token-limits.md): Limits on topics, request IDs and cursors; owners of cursors
- [token-leases](decisions/token-leases.md): Revocation on members that are cut off, paused or restored
- [tokens](decisions/tokens.md): Clients' tokens and their revocation

## Operations

- [local-cluster](decisions/local-cluster.md): 635 processes from `quorlog dev`
- [dashboard](decisions/dashboard.md): The dashboard and metrics
- [upgrades](decisions/upgrades.md): Wire versions and the feature level, beside a release that has neither
- [operator-views](decisions/operator-views.md): Operator views state what a member knows
- [zones](decisions/zones.md): Zones, and the leader's zone
- [draining](decisions/draining.md): A planned stop is announced
- [mass-reconnects](decisions/mass-reconnects.md): What mass reconnects cost

## Load and sizing

- [load-generator](decisions/load-generator.md): Open-loop load and its verification
- [memory-limits](decisions/memory-limits.md): Sizing a member from its memory limit

## Verification

- [simulator](decisions/simulator.md): The deterministic simulator
- [shared-decoding](decisions/shared-decoding.md): Many filtered readers on one member
- [shared-node](decisions/shared-node.md): The voter's decisions in the simulator, the race after a leader's exit, and simulated slow members
- [planted-bugs](decisions/planted-bugs.md): Whether the tests detect a removed safety rule
- [safety-model](decisions/safety-model.md): The argument for recovery, the four faults that it exposed, and the exhaustive model
- [test-stress](decisions/test-stress.md): Tests on contended CPUs, and late refusals in a partition
- [fault-injection](decisions/fault-injection.md): Faults in an unmodified binary
- [operator-mistakes](decisions/operator-mistakes.md): Wrong directories, duplicate names and clock steps as faults; what Go clients wait
- [producer-waits](decisions/producer-waits.md): A load of default Go clients, and delay without netem
- [package-tree](decisions/package-tree.md): Directories for the subsystems
- [nested-modules](decisions/nested-modules.md): Test-only dependencies are in nested modules
- [large-types](decisions/large-types.md): The largest types, and which of them were split
- [ci-queue](decisions/ci-queue.md): CI as one queue of jobs
- [checks-on-a-slow-machine](decisions/checks-on-a-slow-machine.md): Cases and scenarios on a slow machine
