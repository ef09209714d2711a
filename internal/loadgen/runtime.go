package loadgen

import "runtime"

// LimitThreads lowers GOMAXPROCS to what a million appends a second need. Further threads only
// wake one another for each reply, and take those cores from a cluster on the same machine.
// It affects the whole process, so programs call it and Start does not.
func LimitThreads() { runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), 12)) }

// allocateBallast raises the live heap so that garbage collections are rare. Each scans the stack
// of every producer, which stalls 9,000 of them for about 20 ms; one a second would set the p99.
// The size follows the allocation rate times that stall, and is 2 GiB from peak load on.
func (g *Generator) allocateBallast() {
	shareOfPeak := float64(g.config.Rate) / PeakRate * float64(g.config.Producers) / PeakProducers
	g.heapBallast = make([]byte, int(min(shareOfPeak, 1)*(2<<30)))
}
