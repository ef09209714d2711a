package loadgen

import "runtime"

// LimitThreads lowers GOMAXPROCS to what config needs. Further threads only
// wake one another for each reply, and take those cores from a cluster on the same machine.
// It affects the whole process, so programs call it and Start does not.
func LimitThreads(config Config) {
	threadCount := min(runtime.GOMAXPROCS(0), max(12, config.Rate/25_000), 16)
	if config.ConnectsUnderLoad {
		// Dials keep every thread busy, and the kernel shares a full machine equally among threads.
		threadCount = min(threadCount, 2*(1+config.Rate/ratePerShard))
	}
	runtime.GOMAXPROCS(threadCount)
}

// allocateBallast raises the live heap, so that garbage collections are seconds apart from the start.
func (g *Generator) allocateBallast() {
	g.heapBallast = make([]byte, 6*min(g.config.Rate, PeakRate)<<10)
}
