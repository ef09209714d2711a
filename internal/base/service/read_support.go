package service

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
)

// BatchTime has the offsets of a committed batch, and its event.Batch.GetLatestTime.
type BatchTime struct {
	FirstOffset, EndOffset event.Offset
	LatestTime             event.Timestamp
}

// ReadSupport is what the reads of all of a member's clients share besides the Reader. The zero value is ready to use.
type ReadSupport struct {
	// KeyIndex is nil if reads by key must scan the log.
	KeyIndex KeyIndex
	// Topics is nil if reads of a topic must scan the log before its first event too.
	Topics TopicRegistry
	// PartitionEnds, which needs Topics, is nil if every read below the start of the log fails.
	PartitionEnds PartitionEndFinder
	// Versions is nil if a read of a key's newest event must search all its events, even in a versioned topic.
	Versions ConditionStore
	// AdvanceLogTime, unless nil, commits a batch without events, which gives an idle log a current timestamp.
	AdvanceLogTime func(ctx context.Context) error
	// GetLogStart, unless nil, is Backend.GetLogStart.
	GetLogStart func() event.LogPosition
	// ObserveRead, unless nil, receives the result of each read that its client has not canceled.
	ObserveRead func(request ReadRequest, duration time.Duration, err error)
	// TailCount is the number of open tails, and FilteredTailCount that of those with a filter.
	TailCount, FilteredTailCount atomic.Int64
	// SlowKeys are looked up with one read of the log at a time.
	SlowKeys SlowKeySet
	// LastBatchTime describes the batch that a read by time inspected last.
	LastBatchTime atomic.Pointer[BatchTime]
	// SentBytes and MemoryWaitCount are totals since the member started.
	SentBytes, MemoryWaitCount atomic.Int64
}
