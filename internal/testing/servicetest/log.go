// Package servicetest has an in-memory service.Backend, for tests of the APIs and their clients.
package servicetest

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/state/logstate"
)

const keepAliveInterval = 50 * time.Millisecond

// StartTime is the timestamp of the first batch. Each further batch is one second later.
var StartTime = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

type storedRequest struct {
	receipt     event.Receipt
	contentHash event.ContentHash
}

// Log commits each append at once, as one batch. It is safe for concurrent use.
type Log struct {
	// PageBytes is the stored size at which a page ends, and a quarter of that uncompressed size. Set it before the first read.
	PageBytes int
	// Codec compresses the batches that are committed afterwards.
	Codec event.Codec
	// CountedFrom is where the log rises to feature level 4. Set it before the first FindPartitionEnds.
	CountedFrom event.Offset

	mutex       sync.Mutex
	batches     []event.Batch
	logPosition event.LogPosition
	requests    map[string]storedRequest
	topics      *State
	topicEnds   map[string]service.TopicEnds
	// extended is notified on each commit.
	extended notify.Broadcast
}

// NewLog returns an empty Log.
func NewLog() *Log {
	return &Log{PageBytes: 1 << 20, requests: map[string]storedRequest{}, topics: NewState(logstate.MaxTopicKeys), topicEnds: map[string]service.TopicEnds{}}
}

// Append implements service.Appender.
func (l *Log) Append(request event.Append, _ time.Time, callback service.AppendCallback) {
	callback(l.storeAppend(request))
}

func (l *Log) storeAppend(request event.Append) (event.Receipt, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if stored, exists := l.requests[request.RequestID]; exists {
		if stored.contentHash != request.HashContent() {
			return event.Receipt{}, problem.Errorf(problem.RequestIDConflict, "request ID %q has different events", request.RequestID)
		}
		stored.receipt.Duplicate = true
		return stored.receipt, nil
	}
	_, isEpoch := event.ParseKafkaEpoch(request.After)
	if _, exists := l.requests[request.After]; !exists && request.After != "" && !isEpoch {
		return event.Receipt{}, problem.Errorf(problem.PredecessorMissing, "request ID %q is not in the log", request.After)
	}
	l.commitLocked([]event.Append{request})
	return l.requests[request.RequestID].receipt, nil
}

// CommitBatch stores appends as one batch, without checks.
func (l *Log) CommitBatch(appends ...event.Append) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.commitLocked(appends)
}

func (l *Log) commitLocked(appends []event.Append) {
	timestamp := StartTime.Add(time.Duration(len(l.batches)) * time.Second)
	draft := event.UnencodedBatch{Term: 1, CommitIndex: l.logPosition.Index, Timestamp: event.Timestamp(timestamp.UnixNano()), Appends: appends}
	batch := draft.Encode(l.Codec).AttachTo(l.logPosition)
	for entry := range batch.Directory() {
		l.requests[string(entry.RequestID)] = storedRequest{event.Receipt{Offset: entry.Offset, Count: entry.EventCount}, entry.ContentHash}
	}
	for name := range batch.IterateTopics {
		key, created := logstate.TopicPrefix+name, service.Topic{PartitionCount: service.DefaultPartitionCount, FirstOffset: batch.FirstOffset()}
		// The write fails if the topic exists.
		_, _ = l.topics.WriteState(context.Background(), service.StateWrite{Key: key, Value: logstate.EncodeTopic(created), Condition: event.StateCondition{Key: key}})
	}
	l.batches, l.logPosition = append(l.batches, batch), batch.LogPosition()
	l.extended.Notify()
}

// ConfirmCommit implements service.CommitConfirmer.
func (l *Log) ConfirmCommit(context.Context) (event.LogPosition, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.logPosition, nil
}

// ListRequestIDs returns the stored request IDs in log order.
func (l *Log) ListRequestIDs() []string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var requestIDs []string
	for _, batch := range l.batches {
		for entry := range batch.Directory() {
			requestIDs = append(requestIDs, string(entry.RequestID))
		}
	}
	return requestIDs
}

// FindRequest implements service.RequestFinder.
func (l *Log) FindRequest(_ context.Context, requestID string) (event.Receipt, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, candidate := range event.ExpandKafkaRange(requestID) {
		if stored, exists := l.requests[candidate]; exists {
			return stored.receipt, nil
		}
	}
	return event.Receipt{}, problem.Errorf(problem.NotFound, "request ID %q is not in the log", requestID)
}

// Read implements service.Reader.
func (l *Log) Read(ctx context.Context, request service.ReadRequest) (service.Page, error) {
	timeout := time.After(request.Wait)
	for {
		page, extended := l.getPage(request)
		if page.EndOffset < request.MinEndOffset {
			return service.Page{}, problem.Errorf(problem.Lagging, "the log ends at %d, below min_end_offset %d", page.EndOffset, request.MinEndOffset)
		}
		if page.NextOffset > page.From {
			return page, nil
		}
		select {
		case <-extended:
		case <-timeout:
			return page, nil
		case <-ctx.Done():
			return service.Page{}, ctx.Err()
		}
	}
}

func (l *Log) getPage(request service.ReadRequest) (service.Page, <-chan struct{}) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !request.Since.IsZero() {
		request.From = l.logPosition.EndOffset
		since := event.Timestamp(request.Since.UnixNano())
		if index := slices.IndexFunc(l.batches, func(batch event.Batch) bool { return batch.Timestamp() >= since }); index >= 0 {
			request.From = l.batches[index].FirstOffset()
		}
	}
	page := service.Page{From: request.From, NextOffset: request.From, EndOffset: l.logPosition.EndOffset, EndTimestamp: l.logPosition.Timestamp}
	page.IsLeaderRead = request.Consistency != service.ConsistencyFollower
	first := sort.Search(len(l.batches), func(i int) bool { return l.batches[i].EndOffset() > request.From })
	end, byteCount := request.From+event.Offset(request.Limit), 0
	for _, batch := range l.batches[first:] {
		page.Batches, page.NextOffset = append(page.Batches, batch), min(batch.EndOffset(), end)
		if byteCount += max(len(batch), batch.UncompressedLength()/4); byteCount >= l.PageBytes || page.NextOffset == end {
			break
		}
	}
	return page, l.extended.Subscribe()
}

// OpenTail implements service.Reader.
func (l *Log) OpenTail(ctx context.Context, from event.Offset) service.Tail {
	return NewPollingTail(from, func(from event.Offset) (service.Page, error) {
		if ctx.Err() != nil {
			return service.Page{}, ctx.Err()
		}
		return l.Read(ctx, service.ReadRequest{From: from, Limit: service.MaxPageEvents, Wait: keepAliveInterval, Consistency: service.ConsistencyFollower})
	})
}
