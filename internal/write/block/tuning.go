package block

import "time"

// Sizes.
const (
	// MaxBytes bounds the cost of a block with several appends, so that it fits one batch.
	MaxBytes = 512 << 10
	// appendOverheadBytes stands for the work that does not depend on an append's size.
	appendOverheadBytes = 256
	// maxEntryCount exceeds the number of the smallest appends in MaxBytes.
	maxEntryCount = MaxBytes / appendOverheadBytes
	// MaxTimeout caps a timeout, which keeps deadline arithmetic from overflowing.
	MaxTimeout = 24 * time.Hour
)

// Compression; see journal/decisions/blocks.md.
const (
	// A frame ends after minFrameEventCount events and minFrameBytes, and a smaller rest joins the last frame. Larger frames would be
	// smaller, but the leader compresses a frame again if it drops one of its appends.
	minFrameEventCount = 24
	minFrameBytes      = 8 << 10
	// paddedFrameEventCount applies to events with topics, among which the leader keeps a duplicate as padding.
	paddedFrameEventCount = 96
	// decodeSlackBytes of spare capacity let the Zstandard decoder use its fastest copy loop.
	decodeSlackBytes = 32
)

// Replies.
const (
	// MaxRunCount bounds the work that one run causes.
	MaxRunCount = 4096
	// maxCreditBytes caps a decoded credit.
	maxCreditBytes = 1 << 30
)
