package feedplan

// ReaderCredit is a source's minimum rate for readers: a token bucket that the log's growth fills.
// A Pacer alone can stay below that growth indefinitely, and no reader would then reach the tail.
//
// The credit goes to the reader with the highest offset, which then reaches the tail and needs no
// more. Equal shares would leave each of many readers slower than the log. The zero value is ready to use.
type ReaderCredit struct {
	balanceBytes, grantCount int
}

// ObserveCommit records that the log grew by byteCount.
func (c *ReaderCredit) ObserveCommit(byteCount int) {
	c.balanceBytes = min(c.balanceBytes, ChunkBytes) + creditFactor*byteCount
}

// IsAvailable reports whether a transfer may start although pacer has refused it.
func (c *ReaderCredit) IsAvailable(pacer *Pacer) bool {
	return c.balanceBytes > 0 && pacer.inFlightBytes+ChunkBytes <= pacer.windowBytes+maxCreditInFlightBytes
}

// IsOldestRequestNext reports whether the next grant goes to the oldest request, whatever its offset.
func (c *ReaderCredit) IsOldestRequestNext() bool {
	return c.grantCount%oldestRequestPeriod == oldestRequestPeriod-1
}

// SpendBytes reserves byteCount in pacer until Release, so the transfer displaces paced ones.
func (c *ReaderCredit) SpendBytes(pacer *Pacer, byteCount int) {
	c.balanceBytes -= byteCount
	c.grantCount++
	pacer.inFlightBytes += byteCount
}
