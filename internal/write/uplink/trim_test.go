package uplink

import (
	"sync"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

func TestIdleMemberReleasesTheMemoryOfItsBacklog(t *testing.T) {
	cluster := newTestCluster(t)
	client := cluster.startGateway(t.Context())
	measureGrowthBytes := servicetest.TrackHeap(t)
	cluster.voters["a"].stop()
	<-cluster.voters["a"].gatewayConn.Load().Context().Done()
	var replies sync.WaitGroup
	for range 30_000 {
		replies.Add(1)
		client.Append(makeAppend("held", 1), time.Now().Add(testTimeout), func(event.Receipt, error) { replies.Done() })
	}
	cluster.electLeader("b")
	replies.Wait()
	waitUntil(t, "the heap is within 512 KiB of its initial size", func() bool { return measureGrowthBytes() < 512<<10 })
}
