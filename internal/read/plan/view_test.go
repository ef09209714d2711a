package feedplan

import (
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
)

// buildLog returns one batch for each payload size; size 0 gives a batch with no event.
// Batches are 1 ms apart, and each was built while its two predecessors were uncommitted.
func buildLog(term event.Term, payloadSizes ...int) (batches []event.Batch) {
	var logPosition event.LogPosition
	for i, size := range payloadSizes {
		var appends []event.Append
		if size > 0 {
			appends = []event.Append{{RequestID: "id", EventCount: 2, Payload: make([]byte, size)}}
		}
		batches = append(batches, event.BuildBatch(logPosition, term, event.Index(max(i-2, 0)), event.Timestamp(i)*1e6, appends))
		logPosition = GetLastLogPosition(batches)
	}
	return batches
}

func atMillisecond(count int) clock.Instant { return clock.Instant(count) * 1e6 }

func requireEqual[T any](t *testing.T, actual, expected T) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("the value is %+v, expected %+v", actual, expected)
	}
}

func TestMemoryMatchesLinearSearch(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		log := buildLog(1, rapid.SliceOfN(rapid.SampledFrom([]int{0, 10, 300}), 1, 30).Draw(t, "sizes")...)
		maxBytes := rapid.IntRange(0, 3000).Draw(t, "maxBytes")
		view := NewView(event.LogPosition{}, int64(maxBytes))
		for i := range log {
			if err := view.Append(0, log[max(0, i-2):i+1]); err != nil {
				t.Fatal(err)
			}
		}
		if retained := log[view.Base().Index:]; len(retained) > 1 && CountBytes(retained) > maxBytes {
			t.Fatalf("the tail holds %d bytes", CountBytes(retained))
		}
		value := rapid.Uint64Range(1, 70).Draw(t, "value")
		for _, start := range []Position{{UnitIndex, value}, {UnitOffset, value - 1}, {UnitTimestamp, (value - 1) * 5e5}} {
			var expected []event.Batch
			if i := slices.IndexFunc(log, func(batch event.Batch) bool { return start.IsReachedBy(batch.LogPosition()) }); i >= int(view.Base().Index) {
				expected = log[i:]
			}
			if actual := view.ReadMemory(NewQuery(start, 1<<20)); !reflect.DeepEqual(actual, expected) {
				t.Fatalf("%s selects %d batches, expected %d", start, len(actual), len(expected))
			}
		}
	})
}

func TestViewRejectsGapsAndOtherHistories(t *testing.T) {
	log, other := buildLog(1, 1, 1, 1, 1), buildLog(2, 1, 1, 1, 1)
	view := NewView(event.LogPosition{}, 1<<20)
	requireEqual(t, view.Append(0, log[:2]), nil)
	for _, batches := range [][]event.Batch{log[3:], other[1:2], other[2:]} {
		requireEqual(t, errors.Is(view.Append(0, batches), ErrHistoryMismatch), true)
	}
	requireEqual(t, view.LogPosition(), log[1].LogPosition())
	requireEqual(t, view.CheckDivergence(), nil)
}

func TestContradictedViewFailsEveryRead(t *testing.T) {
	log, other := buildLog(1, 1, 1, 1), buildLog(2, 1, 1, 1)
	for countBeforeConfirmation := range 4 {
		view := NewView(event.LogPosition{}, 1<<20)
		requireEqual(t, view.Append(0, other[:countBeforeConfirmation]), nil)
		view.RecordConfirmedLogPosition(0, log[1].LogPosition())
		requireEqual(t, view.Append(0, other), nil)
		requireEqual(t, view.DecideRead(Read{Start: AtOffset(0)}), StepFail)
	}
}

func TestReadRules(t *testing.T) {
	log := buildLog(1, 1, 1, 1)
	view := NewView(log[0].LogPosition(), 1<<20)
	requireEqual(t, view.DecideRead(Read{Start: AtOffset(0)}), StepConfirm)
	view.RecordConfirmedLogPosition(0, log[1].LogPosition())
	requireEqual(t, view.DecideRead(Read{Start: AtOffset(0)}), StepAwaitLogPosition)
	view.SkipToConfirmed(0)
	view.RecordConfirmedLogPosition(0, log[2].LogPosition())
	reached, ahead := new(log[1].LogPosition()), new(log[2].LogPosition())
	for read, expected := range map[Read]ReadStep{
		{Start: AtOffset(3)}:                                         StepServe,
		{Start: AtOffset(3), MinEndOffset: 4}:                        StepServe,
		{Start: AtOffset(3), MinEndOffset: 5}:                        StepAwaitLogPosition,
		{Start: AtOffset(3), IsLeaderRead: true}:                     StepConfirm,
		{Start: AtOffset(3), IsLeaderRead: true, Confirmed: ahead}:   StepAwaitLogPosition,
		{Start: AtOffset(3), IsLeaderRead: true, Confirmed: reached}: StepServe,
		{Start: AtOffset(4)}:                                         StepConfirm,
		{Start: AtOffset(4), MayWait: true}:                          StepAwaitEvent,
		{Start: AtOffset(4), Confirmed: ahead}:                       StepAwaitLogPosition,
		{Start: AtOffset(4), Confirmed: reached}:                     StepAnswerEmpty,
	} {
		if step := view.DecideRead(read); step != expected {
			t.Errorf("%+v gives step %d, expected %d", read, step, expected)
		}
	}
	read := Read{Start: AtOffset(4), MayWait: true, Confirmed: reached}
	read.EndWait()
	requireEqual(t, view.DecideRead(read), StepConfirm)
}

func TestOnlyProgressOrReachedConfirmationEndsIsolation(t *testing.T) {
	log := buildLog(1, 1, 1)
	view := NewView(event.LogPosition{}, 1<<20)
	view.RecordConfirmedLogPosition(atMillisecond(1000), event.LogPosition{})
	view.RecordConfirmedLogPosition(atMillisecond(2000), log[1].LogPosition())
	requireEqual(t, view.GetIsolationDeadline(0), atMillisecond(7000))
	requireEqual(t, view.Append(atMillisecond(3000), log[:1]), nil)
	requireEqual(t, view.Append(atMillisecond(4000), log[:1]), nil)
	requireEqual(t, view.GetIsolationDeadline(0), atMillisecond(9000))
	requireEqual(t, view.GetIsolationDeadline(atMillisecond(20_000)), atMillisecond(25_000))
}

func TestCommitLatencyComesFromBatchHeaders(t *testing.T) {
	log := buildLog(1, 1, 1, 1, 1, 1)
	view := NewView(event.LogPosition{}, 1<<20)
	requireEqual(t, view.Append(0, log), nil)
	requireEqual(t, view.MeasureCommitLatency(log[4]), 2*time.Millisecond)
}

func TestReassemblerOrdersPartialResults(t *testing.T) {
	log := buildLog(1, slices.Concat(slices.Repeat([]int{10}, 200), slices.Repeat([]int{500_000}, 8), slices.Repeat([]int{20_000}, 200))...)
	rapid.Check(t, func(t *rapid.T) {
		maxBytes := rapid.IntRange(0, 8).Draw(t, "chunkCount") * ChunkBytes
		reassembler := NewReassembler(log[0].LogPosition(), event.Index(len(log)), maxBytes)
		var running []Query
		nextIndex := event.Index(2)
		for !reassembler.IsDone() {
			for query, ok := reassembler.TakeQuery(); ok; query, ok = reassembler.TakeQuery() {
				running = append(running, query)
			}
			if len(running) == 0 || len(running) > 1+maxBytes/ChunkBytes {
				t.Fatalf("%d queries are running", len(running))
			}
			i := rapid.IntRange(0, len(running)-1).Draw(t, "query")
			selected := running[i].TrimBatches(log[running[i].Start.Value-1:])
			running = slices.Delete(running, i, i+1)
			reassembler.AddResult(selected[:rapid.IntRange(1, len(selected)).Draw(t, "batchCount")])
			batches, err := reassembler.TakeBatches()
			for ; batches != nil && batches[0].Index() == nextIndex; batches, err = reassembler.TakeBatches() {
				nextIndex += event.Index(len(batches))
			}
			if err != nil || batches != nil {
				t.Fatalf("expected index %d; error %v", nextIndex, err)
			}
		}
		if int(nextIndex) != len(log)+1 {
			t.Fatalf("the output ends before index %d", nextIndex)
		}
	})
}
