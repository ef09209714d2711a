package background

import "runtime"

// Class is a kind of background work. Each has its own rate, so no class waits for another.
type Class int

const (
	// ClassScrub verifies the stored log.
	ClassScrub Class = iota
	// ClassIndexWrite flushes and merges the request ID index.
	ClassIndexWrite
	// ClassArchiveUpload writes an object and reads it back.
	ClassArchiveUpload
	// ClassArchiveCheck verifies an object, before its segments are removed or for the archive's scrubber.
	ClassArchiveCheck
	// ClassDeallocation frees the blocks of removed files.
	ClassDeallocation
	// ClassCheckpoint sends a checkpoint. The voter that requests it counts as a client.
	ClassCheckpoint
	// ClassScan reads old events for a voter's own clients. It counts uncompressed bytes.
	ClassScan
	// ClassResendSearch searches the request ID index for a resent backlog. It counts a page for each ID.
	ClassResendSearch
	// ClassResendRead reads the old batches that confirm request IDs.
	ClassResendRead
	// ClassResendReply answers a resent backlog. It counts as ClassResendSearch does.
	ClassResendReply
	// ClassKeyIndexMerge flushes and merges a follower's key index. It counts written bytes.
	ClassKeyIndexMerge
	// ClassKeyIndexCopy copies the key index to a follower's disk, or through a voter to the archive.
	ClassKeyIndexCopy
	// ClassKeyIndexScan reads old events for the key index. It counts uncompressed bytes.
	ClassKeyIndexScan
	// ClassArchivedIndex reads the log for the archive's checkpoints, and transfers their objects.
	ClassArchivedIndex
	classCount
)

// rateRange holds a class's rates in bytes a second.
type rateRange struct {
	// minRate applies however slow commits are, so that no work starves.
	minRate float64
	// isForClients marks work whose amount clients choose. Its rates are for each thread. It yields
	// first: it gains only above normalSpeed, and other work only up to it.
	isForClients bool
	// isFixed keeps clients' work at minRate. It marks work that queues before the sequencer, where
	// commit latency does not show it.
	isFixed bool
	// isUnlimitedWhenIdle lifts the rate while no events commit. Other work then has its highest
	// rate, which leaves enough CPU for the next append.
	isUnlimitedWhenIdle bool
}

// computeRate returns the class's bytes a second at speed.
func (c Class) computeRate(speed float64) float64 {
	rates := rateRanges[c]
	if rates.isFixed {
		speed = minSpeed
	}
	if rates.isForClients {
		return rates.minRate * max(speed/normalSpeed, 1) * float64(runtime.GOMAXPROCS(0))
	}
	return rates.minRate * min(speed, normalSpeed)
}
