package feed

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/memory/ballast"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/service"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
)

const noTimeout time.Duration = math.MaxInt64

// WaitForIndex returns once LogPosition has reached index.
func (l *Log) WaitForIndex(ctx context.Context, index event.Index) error {
	_, err := l.awaitMemory(ctx, feedplan.NewQuery(feedplan.AtIndex(index), 1))
	return err
}

// AwaitLogPosition waits until index is committed, and returns the log position that ends there.
func (l *Log) AwaitLogPosition(ctx context.Context, index event.Index) (event.LogPosition, error) {
	if logPosition, isKnown := l.findRecentLogPosition(index); isKnown {
		return logPosition, nil
	}
	batches, err := l.readQuery(ctx, fetchRequest{Query: feedplan.NewQuery(feedplan.AtIndex(index), 1), priority: feedplan.PriorityUrgent}, noTimeout)
	if err != nil {
		return event.LogPosition{}, err
	}
	return batches[0].LogPosition(), nil
}

// ReadBatches waits until index from is committed, and returns consecutive batches from it: at
// least one, and more within maxBytes. While no member can supply them it retries until ctx ends.
func (l *Log) ReadBatches(ctx context.Context, from event.Index, maxBytes int) ([]event.Batch, error) {
	return l.readQuery(ctx, fetchRequest{Query: feedplan.NewQuery(feedplan.AtIndex(from), maxBytes)}, noTimeout)
}

// ReadBatchAt is ReadBatches for the one batch that holds the event at offset. Other members do
// not pace it, because appends wait for it.
func (l *Log) ReadBatchAt(ctx context.Context, offset event.Offset) (event.Batch, error) {
	batches, err := l.readQuery(ctx, fetchRequest{Query: feedplan.NewQuery(feedplan.AtOffset(offset), 1), priority: feedplan.PriorityUrgent}, noTimeout)
	if err != nil {
		return nil, err
	}
	return batches[0], nil
}

// ReadForLookup is ReadBatchAt that also returns the successors with events before end, up to
// feedplan.ChunkBytes. It tries the archive only once, so that an outage causes a quick refusal.
// The batches are valid until release, which is optional.
func (l *Log) ReadForLookup(ctx context.Context, from, end event.Offset) (batches []event.Batch, release func(), err error) {
	query, retryTimeout := feedplan.NewQuery(feedplan.AtOffset(from), feedplan.ChunkBytes), noTimeout
	if query.EndOffset = end; l.IsArchived(from) {
		retryTimeout = 0
	} else {
		// The Store reads MaxBytes whatever EndOffset is.
		query.MaxBytes = min(query.MaxBytes, int(end-from)*compressedEventBytes)
	}
	buffer := new(readBuffer)
	batches, err = l.readQuery(ctx, fetchRequest{Query: query, priority: feedplan.PriorityUrgent, buffer: buffer}, retryTimeout)
	return batches, buffer.release, err
}

// ReadRecentBatches is ReadBatches from memory only: it skips the batches that have left it.
func (l *Log) ReadRecentBatches(ctx context.Context, from event.Index, maxBytes int) ([]event.Batch, error) {
	for {
		memory, err := l.awaitMemory(ctx, feedplan.NewQuery(feedplan.AtIndex(from), maxBytes))
		if err != nil || memory.batches != nil {
			return memory.batches, err
		}
		from = memory.base.Index + 1
	}
}

// FetchBatches returns a non-empty prefix of the committed batches from index from through index
// through, from other members only. It tries each source once. The caller must verify the batches
// after LogPosition, for which this member has no checksum.
func (l *Log) FetchBatches(ctx context.Context, from, through event.Index) ([]event.Batch, error) {
	query := feedplan.NewQuery(feedplan.AtIndex(from), feedplan.ChunkBytes)
	query.Through = through
	return l.fetchUnshared(ctx, fetchRequest{Query: query, anchor: l.LogPosition()})
}

// readQuery waits until the request's start is committed, and returns at least one batch.
// It starts no further attempt after retryTimeout.
func (l *Log) readQuery(ctx context.Context, request fetchRequest, retryTimeout time.Duration) ([]event.Batch, error) {
	memory, err := l.awaitMemory(ctx, request.Query)
	if err != nil || memory.batches != nil {
		return memory.batches, err
	}
	request.Through, request.anchor = min(request.Through, memory.logPosition.Index), memory.logPosition
	startTime := time.Now()
	for delay := retryBackoff.Min; ; delay = retryBackoff.GetDelay(delay) {
		batches, attemptError := l.readColdBatches(ctx, request)
		if attemptError == nil {
			return batches, nil
		}
		if err := l.checkRetained(request.Start); err != nil {
			return nil, err
		}
		if err = keepArchiveFailure(err, attemptError); time.Since(startTime) >= retryTimeout {
			return nil, err
		}
		request.slot.release()
		if !notify.Sleep(ctx, delay) || request.slot.acquire(ctx) != nil {
			return nil, fmt.Errorf("%w; the last attempt failed: %w", ctx.Err(), err)
		}
	}
}

type readResult struct {
	batches []event.Batch
	err     error
}

// readColdBatches reads the Store, and other members if the Store fails or stalls. A stalled read
// stays open beside them, because a slow disk may hold the only copy.
func (l *Log) readColdBatches(ctx context.Context, request fetchRequest) ([]event.Batch, error) {
	if archive := l.findArchive(request.Start); archive != nil {
		return l.readArchive(ctx, archive, request)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	local := l.startStoreReadInto(ctx, request.buffer, request.Query)
	if !l.store.isStalled() {
		select {
		case batches := <-local:
			if batches != nil {
				return batches, nil
			}
			return l.readRemote(ctx, request)
		case <-time.After(storeStallTimeout):
		}
	}
	remote := make(chan readResult, 1)
	go func() {
		batches, err := l.readRemote(ctx, request)
		remote <- readResult{batches, err}
	}()
	var result readResult
	select {
	case result.batches = <-local:
		if result.batches == nil {
			result = <-remote
		}
	case result = <-remote:
		if result.err == nil {
			break
		}
		select {
		case batches := <-local:
			if batches != nil {
				return batches, nil
			}
		case <-time.After(feedplan.IsolationTimeout):
		case <-ctx.Done():
		}
	}
	return result.batches, result.err
}

func (l *Log) readRemote(ctx context.Context, request fetchRequest) ([]event.Batch, error) {
	// An urgent request must not wait for a paced one.
	if request.priority == feedplan.PriorityUrgent {
		return l.fetchUnshared(ctx, request)
	}
	return l.sharedFetcher.readBatches(ctx, request)
}

func (l *Log) fetchUnshared(ctx context.Context, request fetchRequest) ([]event.Batch, error) {
	result, err := l.fetcher.fetchChunk(ctx, request)
	return result.batches, err
}

// readForReader is a paced readQuery. With feedplan.IsolationTimeout it fails once the member counts as partitioned.
func (l *Log) readForReader(ctx context.Context, request fetchRequest, retryTimeout time.Duration) ([]event.Batch, error) {
	batches, err := l.readQuery(ctx, request, retryTimeout)
	if l.config.Role == service.RoleFollower {
		ballast.ObserveBytes(feedplan.CountBytes(batches))
	}
	return batches, err
}
