package loadgen

import "runtime"

// LimitThreads lowers GOMAXPROCS to what rate appends a second need. Further threads only
// wake one another for each reply, and take those cores from a cluster on the same machine.
// It affects the whole process, so programs call it and Start does not.
func LimitThreads(rate int) { runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), max(12, rate/25_000), 16)) }

// allocateBallast raises the live heap, so that garbage collections are seconds apart from the start.
func (g *Generator) allocateBallast() {
	g.heapBallast = make([]byte, 6*min(g.config.Rate, PeakRate)<<10)
}
