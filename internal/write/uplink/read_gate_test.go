package uplink

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/write/block"
)

// testGate is a readGate whose queue holds one block.
type testGate struct {
	readGate
	backlogCount atomic.Int64
	// admittedTimes has the send times of the admitted blocks.
	admittedTimes []clock.Instant
	timesMutex    sync.Mutex
}

func newTestGate() *testGate {
	g, blockBytes := new(testGate), (&block.Block{Entries: make([]block.Entry, 1)}).GetCost()
	g.maxBacklogBytes, g.getBacklogBytes = blockBytes, func() int { return int(g.backlogCount.Load()) * blockBytes }
	return g
}

func (g *testGate) sendBlocks(sendTimes ...clock.Instant) {
	for _, sendTime := range sendTimes {
		go func() {
			g.waitForCapacity(100, &block.Block{SendTime: sendTime, Entries: make([]block.Entry, 1)})
			g.backlogCount.Add(1)
			g.timesMutex.Lock()
			defer g.timesMutex.Unlock()
			g.admittedTimes = append(g.admittedTimes, sendTime)
		}()
		synctest.Wait()
	}
}

func (g *testGate) checkAfterPolls(t *testing.T, pollCount int, expected ...clock.Instant) {
	t.Helper()
	time.Sleep(time.Duration(pollCount) * gatePollInterval)
	synctest.Wait()
	g.timesMutex.Lock()
	defer g.timesMutex.Unlock()
	if !slices.Equal(g.admittedTimes, expected) {
		t.Errorf("the admitted blocks have the send times %v, expected %v", g.admittedTimes, expected)
	}
}

func (g *testGate) emptyQueue() {
	g.backlogCount.Store(0)
	time.Sleep(gatePollInterval)
	synctest.Wait()
}

func TestFullQueueAdmitsTheOldestBlockFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newTestGate()
		g.sendBlocks(50, 0, 30, 10, 20)
		expected := []clock.Instant{50, 10, 20, 30, 0}
		for count := 1; count <= len(expected); count++ {
			g.checkAfterPolls(t, stalledGatePollCount-2, expected[:count]...)
			g.emptyQueue()
		}
	})
}

func TestStalledQueueDelaysNoBlockUntilItMovesAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newTestGate()
		g.sendBlocks(1, 2)
		g.checkAfterPolls(t, stalledGatePollCount, 1, 2)
		g.sendBlocks(3)
		g.checkAfterPolls(t, 0, 1, 2, 3)
		g.emptyQueue()
		g.sendBlocks(4, 5)
		g.checkAfterPolls(t, 1, 1, 2, 3, 4)
		g.emptyQueue()
		g.emptyQueue()
	})
}
