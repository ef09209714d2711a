package ballast

import "time"

// The ballast during a replay.
const (
	// ballastBytes are never written. They allow as much more garbage between collections.
	ballastBytes = 32 << 20
	// A replay receives at least minPeriodBytes in each period.
	period         = time.Second
	minPeriodBytes = 16 << 20
)

// Prefaulting.
const (
	// prefaultLeadBytes is about what a new leader allocates for its backlog at peak load.
	prefaultLeadBytes = 96 << 20
	// prefaultInterval is how often prefaulting follows the heap's growth.
	prefaultInterval = 100 * time.Millisecond
	// prefaultStepBytes is one huge page. A longer call would delay mmap on other threads.
	prefaultStepBytes = 2 << 20
)
