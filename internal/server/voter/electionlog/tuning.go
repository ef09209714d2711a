package electionlog

import "time"

// The election log.
const (
	// Pauses have their own bound, so that a leader that pauses often displaces no election.
	maxEventCount = 512
	// maxPauseCount bounds the memory for this voter's own pauses.
	maxPauseCount = 64
	// minRecordedPause keeps ordinary scheduling delays out of the election log.
	minRecordedPause = 200 * time.Millisecond
	// maxEventSpread is how far apart voters record one occurrence, clock skew included.
	maxEventSpread = minRecordedPause
)
