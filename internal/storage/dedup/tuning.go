package dedup

// Memory.
const (
	// DefaultMemoryBytes holds the whole filters of about 440 million request IDs.
	DefaultMemoryBytes = 1 << 30
	// maxTableBudgetBytes holds 2.8 million entries, or 40 s of peak load, while a flush is stalled.
	// Filters get the rest: at a billion IDs, each 64 MiB of them saves a fifth of the disk reads.
	maxTableBudgetBytes = 64 << 20
	// maxTableBytes bounds the work of one flush.
	maxTableBytes = 16 << 20
	// minMappedBytes keeps small arrays on the heap, where they need no system call.
	minMappedBytes = 256 << 10
	// minHugePageBytes keeps tables and small filters, which all voters allocate at once every few
	// seconds, on small pages. On a virtual machine the first touch of a huge page can occupy a CPU
	// for 30 ms. See journal/measurements/huge-page-faults.md.
	minHugePageBytes = 2 * maxTableBytes
	// DefaultDigestBytes holds the digests of 8.4 million events, or two minutes of peak load.
	DefaultDigestBytes = 128 << 20
	// digestSlotsPerChunk take 4 MiB, which stays on small pages.
	digestSlotsPerChunk = 256 << 10
	// directoryCacheShare is the inverse of the part of Config.MemoryBytes that the cache adds.
	directoryCacheShare = 8
	// boundBudgetShare is the inverse of the part of the filters' budget that the bounds of runs may take.
	boundBudgetShare = 4
	// boundSetEntryBytes is about what a Go map takes for one entry of a boundSet.
	boundSetEntryBytes = 40
	// maxDecodedBatches bounds the batches that lookups decompress at once. Each takes up to event.MaxBatchBytes.
	maxDecodedBatches = 4
	// probeGroupSize IDs leave enough cache misses to overlap in a filter's second and third layers.
	probeGroupSize = 64
	// admissionInterval is explained at OfferBatch.
	admissionInterval = 8
)

// Tables.
const (
	// minTableEntries sizes the first table. Each later one has capacity for tableGrowthFactor
	// times its predecessor's entries, so a quiet voter stays small and nothing is rehashed.
	minTableEntries   = 16 << 10
	tableGrowthFactor = 4
	// maxTableLogBytes bounds the log that one table covers, which a restart reads again.
	maxTableLogBytes = 256 << 20
)

// Run files.
const (
	// maxIdleFileCount has several files for each shard's largest run, which gets most of its reads.
	maxIdleFileCount = 8 * shardCount
	// transferPages is the size of a sequential read or write: 256 KiB.
	transferPages = 64
)

// Merges.
const (
	// stepEntries is the work of one call to Maintain: about one sequential write.
	stepEntries = transferPages * meanPageEntries
	// StepBytes is about what one call to Maintain writes.
	StepBytes = transferPages * pageBytes
	// tierRunCount runs of one tier are merged. A tier spans a factor of four in entry count.
	tierRunCount = 4
	// maxMergeInputCount bounds the read buffers of one merge to 8 MiB, and its comparisons for each entry.
	maxMergeInputCount = 32
	// Once a lookup probes minBacklogRunCount runs, each step of a flush reserves mergeStepsPerFlushStep steps for
	// merges before the next flush. Otherwise no merge would advance during a rebuild, when a table is always sealed.
	minBacklogRunCount     = 32
	mergeStepsPerFlushStep = 8
	// From a backlog of minParallelBacklog, jobs advance in parallel, by up to parallelStepCount steps each. See journal/decisions/index-throughput.md.
	minParallelBacklog = 3
	parallelStepCount  = 4
	// maxRewriteRatio bounds write amplification: a run is rewritten to absorb smaller runs
	// only when they add at least 1/maxRewriteRatio to it.
	maxRewriteRatio = 16
	// minUsefulLayerCount filter layers avoid 94% of a run's reads.
	minUsefulLayerCount = 2
	// sufficientLayerCount filter layers pass about 0.3% of the absent hashes.
	sufficientLayerCount = 4
	// minSplitTableCount is the size, in full tables, from which the output of a merge is split.
	minSplitTableCount = 256
)

// The archived index. See journal/decisions/archived-index.md.
const (
	// summaryLayerCount filter layers pass 8 in 10,000 absent hashes, and the fingerprints 1 in 8,000 of those.
	// Together they take 30.9 bits an entry.
	summaryLayerCount = 5
	// partPages is the size of an object: 4 MiB. maxPartUploads of them are in flight.
	partPages      = 1024
	maxPartUploads = 4
	// archiveReadPages is the size of a sequential read of the archive: 2 MiB.
	archiveReadPages = partPages / 2
	// summaryReadCount such reads of one summary are in flight, which is 330 MB/s at a latency of 50 ms.
	summaryReadCount = 8
	// An archived run absorbs the newer ones once they have 1/archivedMergeRatio of its entries. If they have
	// filteredEntryCount, which is what the default memory has good filters for, maxRewriteRatio applies.
	archivedMergeRatio = 3
	filteredEntryCount = 400_000_000
	// defaultSplitEntryCount is the size from which an archived run is split into shards.
	defaultSplitEntryCount = 64 << 20
	// Summaries are part of a Checkpoint up to this size, or to that of the other runs.
	maxCopiedSummaryBytes = 64 << 20
)
