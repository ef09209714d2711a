package sequencing

import "time"

// The inbox and the driver.
const (
	// maxRefusedPositions bounds node.Inputs.RefusedPositions. Beyond it, successors are refused at their deadlines.
	maxRefusedPositions = 16 << 10
	// maxDeliveryCount bounds the goroutines that deliver replies.
	maxDeliveryCount = 64
	// maxStepRequests is about one full batch. If a step took a whole backlog, nothing would be proposed
	// or acknowledged meanwhile, and each append would leave the CPU's cache before it is ordered.
	maxStepRequests = 1024
)

// Lookups in the index.
const (
	// lookupWorkerCount sustains 70,000 lookups/s at a read latency of up to 3.6 ms.
	lookupWorkerCount = 256
	// lookupGroupSize bounds the lookups of one worker, whose reads take about 0.3 ms to start.
	lookupGroupSize = 32
	// startupWorkerCount of them run while the index loads its filters. Until then a lookup reads
	// every run, and all workers together would leave that load too little of the disk to finish.
	startupWorkerCount = 4
	// maxQueuedLookups exceeds what one sequencer and FindRequest submit, so the queue fills
	// only when reads hang through several terms.
	maxQueuedLookups = 4096
	// A block waits for framedLookupTimeout, which exceeds a read of a fast disk on a busy leader, if at most one of maxFramedLookupDivisor of its
	// appends needs a lookup. With more, the disk limits the rate before compression does. A stalled disk delays framedLookupSlotCount blocks.
	framedLookupTimeout    = 5 * time.Millisecond
	maxFramedLookupDivisor = 16
	framedLookupSlotCount  = 24
	// searchBytes is the page of the index that one search reads.
	searchBytes = 4 << 10
	// A chain resends a backlog once minResendCount of its lookups in a row have found old appends.
	minResendCount = 16
	// maxTrackedChains bounds resendQueue.resendCounts, which starts again from empty beyond it.
	maxTrackedChains = 64 << 10
	// resendStepJobs of one chain are searched in one step.
	resendStepJobs = 32
)

// Lookups in batches.
const (
	// batchWorkerCount serve each batchQueue. It is the number of parallel reads that an archive.Reader permits.
	batchWorkerCount = 64
	// minReadBytes is charged for a smaller read, and for any read until its size is known.
	minReadBytes = 64 << 10
	// maxStepBytes ends the reads for one bucket, which may have large events.
	maxStepBytes = 1 << 20
	// maxQueuedBatchJobs is about the number of small appends that a sequencer holds.
	maxQueuedBatchJobs = 64 << 10
	// archiveReadTimeout is how long `after` waits for the archive to confirm a hit of the index.
	archiveReadTimeout = time.Second
	// offsetsPerBucket is about the event count of one full read.
	offsetsPerBucket = 2048
)

// Indexing.
const (
	// readBytes bounds the memory of the batches that are indexed in one step.
	readBytes = 4 << 20
	// A cold read that takes from minGrowingReadDuration to maxGrowingReadDuration doubles the next one, up to maxColdReadBytes.
	// A read of twice that duration halves it, long before it would reach the archive's timeout.
	maxColdReadBytes       = 4 * readBytes
	minGrowingReadDuration = 50 * time.Millisecond
	maxGrowingReadDuration = 500 * time.Millisecond
	// readRetryDelay and maintenanceRetryDelay keep a lasting failure from becoming a busy loop.
	readRetryDelay        = 250 * time.Millisecond
	maintenanceRetryDelay = time.Second
	// backlogRate is the least bytes a second of maintenance with a backlog of 2. Each further unit of
	// backlog doubles it, so maintenance keeps up with any insert rate.
	backlogRate = 56e6
	// maxRateDoublings keeps the required rate finite for any backlog.
	maxRateDoublings = 10

	// Distances between the log and the index, for IsIndexCurrent.
	maxCurrentLagBatches = 4096
	maxCurrentLagEvents  = 200_000
	// maxTransientLagBatches is current whatever its event count, while inserts proceed. One
	// commit of large appends can exceed maxCurrentLagEvents, and must not cause a transfer.
	maxTransientLagBatches = 256
)
