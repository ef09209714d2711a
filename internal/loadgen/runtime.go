package loadgen

import (
	"runtime"

	"github.com/quorlog/quorlog/internal/ballast"
	"github.com/quorlog/quorlog/internal/sizing"
)

const (
	// The generator's garbage may reach this many bytes for each append a second. With thousands of Go clients a
	// collection stalls all of them for 50 to 450 ms, so they get enough for about 20 s.
	connectionGarbageBytes = 6 << 10
	clientGarbageBytes     = 64 << 10
	// garbageShareDivisor leaves most of the memory to a cluster on the same machine.
	garbageShareDivisor = 8
)

// LimitThreads lowers GOMAXPROCS to what rate appends a second need. Further threads only
// wake one another for each reply, and take those cores from a cluster on the same machine.
// It affects the whole process, so programs call it and Start does not.
func LimitThreads(rate int) { runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), max(12, rate/25_000), 16)) }

// reserveHeap spaces out garbage collections and page faults, which would count as the cluster's latency.
func (g *Generator) reserveHeap() {
	garbageBytes := connectionGarbageBytes
	if g.config.Protocol == ProtocolClient {
		garbageBytes = clientGarbageBytes
	}
	byteCount := garbageBytes * min(g.config.Rate, PeakRate)
	if limitBytes, err := sizing.ReadMemoryLimit(); err == nil {
		byteCount = min(byteCount, int(limitBytes/garbageShareDivisor))
	}
	g.heapBallast = ballast.ReserveHeap(byteCount)
}
