package voter

import "time"

// Connections to other voters.
const (
	// dialTimeout outlasts a tolerated pause of the other voter.
	dialTimeout = 2 * time.Second
	// Dials overlap, because a lost SYN is repeated only after a second. The interval between
	// them grows with the length of the outage.
	minDialInterval = 25 * time.Millisecond
	// maxDialInterval bounds the time to reconnect after a long outage.
	maxDialInterval = 500 * time.Millisecond
	// unacknowledgedTimeout replaces a connection instead of waiting for TCP's backoff, which
	// would stretch an outage of 900 ms to 1.4 s and so cause an election. It counts from the first
	// retransmission, so 500 ms can keep a connection for longer than raft.PauseTimeout.
	unacknowledgedTimeout = 250 * time.Millisecond
	// logPositionLookupTimeout keeps a hung disk or archive from isolating the voter.
	logPositionLookupTimeout = dialTimeout / 2
	// sourceProofTimeout allows for a read of the archive.
	sourceProofTimeout = 5 * time.Second
	// Gossip names a voter that was slow at minSlowCheckCount consecutive checks.
	slowCheckInterval = time.Second
	minSlowCheckCount = 3
)

// Assignments.
const (
	// assignmentInterval bounds how long a ready assignment waits for its proposal.
	assignmentInterval = 25 * time.Millisecond
	// invitationLifetime ends the request of an operator who has stopped repeating it. It outlasts a failover of that operator's connection.
	invitationLifetime = 10 * time.Second
	// requestCollectionDelay lets the commands for other slots, which repeat their requests every 100 ms, reach a leader before it chooses a successor.
	requestCollectionDelay = 500 * time.Millisecond
	// gossipJoinDelay lets an empty process learn whether its name belongs to another address.
	gossipJoinDelay       = time.Second
	invitationRedialDelay = 100 * time.Millisecond
)

// The disk.
const (
	// healthInterval bounds the age of what the replica knows about its disk.
	healthInterval = 50 * time.Millisecond
	// fullDiskRetryDelay bounds how long freed space stays unused.
	fullDiskRetryDelay = 100 * time.Millisecond
	// minGroupLimitBytes splits the backlog after a stall. As one write, it would delay its first
	// acknowledgement, and every other user of the disk, until all of it was durable.
	minGroupLimitBytes = 1 << 20
	// The limit doubles while the backlog lasts, because syncs of 8 ms would otherwise cap a voter at 130 MB/s.
	maxGroupLimitBytes = 4 << 20
	// repairInterval is how often the log is checked for known damage.
	repairInterval = 200 * time.Millisecond
	// scrubStepBytes bounds the disk time of one step of scrubbing.
	scrubStepBytes = 512 << 10
	// scrubPassDelay separates passes. The first starts with the process, after which damage is most likely.
	scrubPassDelay = 10 * time.Minute
	// trimInterval is how often unused capacity is released.
	trimInterval = time.Second
	// minWarnedReadsPerID is 7,000 reads a second at peak load.
	minWarnedReadsPerID = 0.1
	// Beyond 1/memoryLimitDivisor of the memory limit, filters are no remedy, and the page cache hides few reads.
	memoryLimitDivisor = 4
)

// Catch-up.
const (
	// catchUpBacklogBytes bounds the pulled batches that wait for the disk. A vote or a fence
	// reply waits behind them.
	catchUpBacklogBytes = 8 << 20
	// catchUpRetryDelay keeps a lasting failure from becoming a busy loop.
	catchUpRetryDelay = time.Second
	// retentionTimeout is how long a catch-up waits for the removal of a segment. A quorum may need
	// this voter while its retention fails.
	retentionTimeout = 10 * time.Second
)

// Checkpoints.
const (
	// planInterval separates the decisions of a checkpointPlanner, and is the timeout of their requests.
	planInterval = time.Second
	// maxPassCount is a bound because, under load, the source removes segments during every pass.
	maxPassCount = 2
	// maxChunksInFlight overlaps the source's reads, the round trip and this voter's writes.
	// The chunks queue for at most 8 ms on a link of 1 Gbit/s.
	maxChunksInFlight = 4
	// assumedCopyBytesPerSecond converts the bytes that a decision would discard to the time that it waits first.
	assumedCopyBytesPerSecond = 50e6
	// minStallTimeout exceeds retentionTimeout, for which a replay can pause by itself.
	minStallTimeout = retentionTimeout + 5*time.Second
	// checkpointChunkBytes bounds one frame of a checkpoint.
	checkpointChunkBytes = 256 << 10
	// checkpointRequestTimeout releases a checkpoint whose receiver has gone silent.
	checkpointRequestTimeout = 10 * time.Second
	// releaseRetryDelay spaces the listings of an archive that lacks retained segments.
	releaseRetryDelay = 4 * time.Second
)

// The archive.
const (
	// forkPollInterval is how often a forked voter checks whether the lineage has been committed.
	forkPollInterval = 10 * time.Millisecond
	// creationOrderDuration is how long one request of `quorlog cluster create` lets the voter form a cluster. The command then repeats it, with its checks.
	creationOrderDuration = time.Second
	// successionLeaderTimeout is how long such a request waits for the new cluster's first leader.
	successionLeaderTimeout = 5 * time.Second
	// creationNoticeDelay lets a wiped voter join its cluster before it logs that it has none.
	creationNoticeDelay = time.Second
	// finalUploadTimeout bounds how long a slow or hung archive delays the exit.
	finalUploadTimeout = 5 * time.Second
	// successorCommitTimeout bounds the wait for a new leader's first commit.
	successorCommitTimeout = 250 * time.Millisecond
)

// The feature level.
const (
	// featureCheckInterval is how often the leader checks whether it can raise the feature level.
	featureCheckInterval = 100 * time.Millisecond
	// featureRaiseDelay exceeds the longest redial delay of an uplink, so that a leader which has
	// just started learns of old followers and gateways before it excludes them.
	featureRaiseDelay = 5 * time.Second
)

// The process.
const (
	// diskShutdownTimeout bounds how long a hung disk delays the exit. Every acknowledged write is
	// already durable, so abandoning the others loses nothing.
	diskShutdownTimeout = 3 * time.Second
	// ampleThreadCount threads serve peak load with small batches and a packet for each append. A voter
	// with fewer merges both. See journal/measurements/small-voters.md.
	ampleThreadCount = 4
)
