package kafkaapi

import (
	"math"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

// newUncountedLog returns a log below feature level 4.
func newUncountedLog() *servicetest.Log {
	log := servicetest.NewLog()
	log.CountedFrom = math.MaxInt64
	return log
}

// requireEndOffsets checks the latest offsets of scans, and that a consumer from offset 0 stops at them.
func (c *testConn) requireEndOffsets(expected ...int64) {
	c.t.Helper()
	for i, result := range c.listOffsets("scans", len(expected), latestTimestamp) {
		p := &testPosition{topic: "scans", index: int32(i), highWatermark: -1}
		for p.offset != p.highWatermark {
			c.fetchPartitions(1<<20, p)
		}
		if result.Offset != expected[i] || p.offset != expected[i] {
			c.t.Fatalf("partition %d has the end offset %d and its consumer stops at %d, expected %d", i, result.Offset, p.offset, expected[i])
		}
	}
}

func TestIdlePartitionKeepsItsEndAndCausesNoScan(t *testing.T) {
	log := servicetest.NewLog()
	config, reader := newConfig(log), &countingReader{Reader: log}
	config.Backend.Reader = reader
	commitEvents(t, log, "scans", 0, 5, 1)
	commitEvents(t, log, "scans", 1, 2, 1)
	commitEvents(t, log, "payments", 0, 2*endWindowEvents, 0)
	conn, p := dialNewServer(t, config), &testPosition{topic: "scans", offset: 5}
	conn.fetchPartitions(1<<20, p)
	if eventCount := reader.eventCount.Load(); p.offset != 5 || p.highWatermark != 5 || eventCount > 1 {
		t.Errorf("got %+v after a scan of %d events, expected the end 5 without a scan", p, eventCount)
	}
	conn.requireEndOffsets(5, 7, 0)
	commitEvents(t, log, "scans", 0, 1, 1)
	if conn.fetchPartitions(1<<20, p); len(p.recordOffsets) != 1 || p.highWatermark != p.offset {
		t.Errorf("got %+v, expected the new record", p)
	}
}

func TestRiseOfTheFeatureLevelKeepsTheEndOffsets(t *testing.T) {
	log := servicetest.NewLog()
	log.CountedFrom = 2*endWindowEvents + 6
	config := newConfig(log)
	conn := dialNewServer(t, config)
	requireEndOffsets := func(expected ...int64) {
		t.Helper()
		conn.requireEndOffsets(expected...)
		dialNewServer(t, config).requireEndOffsets(expected...)
	}
	commitEvents(t, log, "scans", 0, 5, 1)
	commitEvents(t, log, "payments", 0, 2*endWindowEvents, 0)
	commitEvents(t, log, "scans", 1, 1, 1)
	requireEndOffsets(endWindowEvents, 2*endWindowEvents+6, endWindowEvents)
	commitEvents(t, log, "payments", 0, 2*endWindowEvents, 0)
	requireEndOffsets(endWindowEvents, 2*endWindowEvents+6, endWindowEvents)
	commitEvents(t, log, "scans", 2, 1, 1)
	requireEndOffsets(endWindowEvents, 2*endWindowEvents+6, 4*endWindowEvents+7)
}

func TestOnlyAnIncrementalFetchNeedsASession(t *testing.T) {
	conn := dialNewServer(t, newConfig(servicetest.NewLog()))
	for session, expected := range map[[2]int32]*kerr.Error{{-1, -1}: nil, {7, -1}: nil, {7, 0}: nil, {7, 1}: kerr.FetchSessionIDNotFound, {0, 1}: kerr.FetchSessionIDNotFound} {
		response := conn.roundTrip(&kmsg.FetchRequest{SessionID: session[0], SessionEpoch: session[1]}).(*kmsg.FetchResponse)
		if requireCode(t, response.ErrorCode, expected); response.SessionID != 0 {
			t.Errorf("the session %v got the ID %d, expected 0", session, response.SessionID)
		}
	}
}
