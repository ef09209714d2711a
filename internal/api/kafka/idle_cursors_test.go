package kafkaapi

import (
	"context"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	kafkastate "github.com/quorlog/quorlog/internal/api/kafka/state"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

// recordingCursors lists fixed cursors, and delivers each write.
type recordingCursors struct {
	service.CursorStore
	listed []service.CursorStatus
	writes chan service.CursorWrite
}

func (r *recordingCursors) ListCursors(context.Context, string) ([]service.CursorStatus, error) {
	return append([]service.CursorStatus(nil), r.listed...), nil
}

func (r *recordingCursors) WriteCursor(_ context.Context, write service.CursorWrite) (service.Cursor, error) {
	r.writes <- write
	return service.Cursor{}, nil
}

func TestCursorCrossesUncountedEventsOnlyIfNoneIsItsPartitions(t *testing.T) {
	const gapEvents = 3 * replayPageEvents
	log := servicetest.NewLog()
	log.CountedFrom = 2*gapEvents + 7
	config, cursors := newConfig(log), &recordingCursors{writes: make(chan service.CursorWrite, 3)}
	config.Backend.CursorStore = cursors
	commitEvents(t, log, "scans", 0, 1, 1)
	commitEvents(t, log, "scans", 1, 1, 1)
	commitEvents(t, log, "scans", 2, 4, 1)
	commitEvents(t, log, "payments", 0, gapEvents, 0)
	commitEvents(t, log, "scans", 0, 1, 1)
	commitEvents(t, log, "payments", 0, gapEvents+1, 0)
	// Partition 0 has a record behind the gap, and partition 1 has one at its cursor.
	for index, nextOffset := range []event.Offset{1, 1, 6} {
		name := kafkastate.FormatCursorName("billing", "scans", int32(index))
		cursors.listed = append(cursors.listed, service.CursorStatus{Cursor: service.Cursor{Name: name, NextOffset: nextOffset, Version: 9, KafkaMetadata: "window"}})
	}
	dialNewServer(t, config).roundTrip(&kmsg.OffsetFetchRequest{Groups: []kmsg.OffsetFetchRequestGroup{{Group: "billing"}}})
	// The writes are in the order of the partitions, so any wrong one is first.
	write := <-cursors.writes
	if write.Name != cursors.listed[2].Name || write.NextOffset != log.CountedFrom || *write.ExpectedVersion != 9 || write.KafkaMetadata != "window" {
		t.Fatalf("the first write is %+v, expected partition 2 at offset %d with its version and metadata", write, log.CountedFrom)
	}
}
