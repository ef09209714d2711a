package loadgen

import (
	"runtime"

	"github.com/quorlog/quorlog/internal/base/memory/ballast"
	"github.com/quorlog/quorlog/internal/server/sizing"
)

// LimitThreads lowers GOMAXPROCS to what rate appends a second need. Further threads only
// wake one another for each reply, and take those cores from a cluster on the same machine.
// It affects the whole process, so programs call it and Start does not.
func LimitThreads(rate int) {
	runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), max(12, rate/ratePerShard*2), 2*maxShardCount))
}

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
