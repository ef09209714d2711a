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
	// A block is compressed from minFrameEventCount events and minFrameBytes. A frame ends after frameEventCount events, and a smaller
	// rest joins the last frame. Larger frames would be smaller, but the leader compresses a frame again if it drops one of its appends.
	minFrameEventCount = 24
	frameEventCount    = 96
	minFrameBytes      = 8 << 10
	// sentIDSlotCount covers a few seconds of one relay at 700,000 appends a second.
	sentIDSlotCount = 128 << 10
	// A block in which over 1/maxRepeatShareDivisor of the request IDs are repeated is a resent backlog.
	maxRepeatShareDivisor = 4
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
