package readfilter

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

// listIndex has the same spans for every key, and covers the offsets before end.
type listIndex struct {
	spans []service.OffsetSpan
	end   event.Offset
	err   error
}

func (i listIndex) FindCandidates(_ context.Context, _ []byte, from event.Offset, limit int) (service.Candidates, error) {
	found := service.Candidates{End: i.end}
	for _, span := range i.spans {
		if len(found.Spans) == limit {
			found.End = span.From
			break
		}
		if span.End > from && i.err == nil {
			found.Spans = append(found.Spans, span)
		}
	}
	return found, i.err
}

// drawLog returns a log, and the offsets of its events with the key "y" for each batch.
func drawLog(t *testing.T, draws *rapid.T) (log *servicetest.Log, matchesByBatch [][]event.Offset, endOffset event.Offset) {
	log = servicetest.NewLog()
	log.PageBytes = rapid.SampledFrom([]int{1, 2000, 1 << 20}).Draw(draws, "page bytes")
	for number, eventCount := range rapid.SliceOfN(rapid.SampledFrom([]int{0, 1, 3, 100, 1500}), 1, 50).Draw(draws, "event counts") {
		matchesByBatch = append(matchesByBatch, nil)
		if eventCount == 0 {
			log.CommitBatch()
			continue
		}
		events := make([]event.Event, eventCount)
		for _, index := range slices.Sorted(slices.Values(rapid.SliceOfNDistinct(rapid.IntRange(0, eventCount-1), 0, 3, rapid.ID).Draw(draws, "matches"))) {
			events[index].Key, matchesByBatch[number] = []byte("y"), append(matchesByBatch[number], endOffset+event.Offset(index))
		}
		request, err := event.NewAppend(fmt.Sprint(number), "", events...)
		if err != nil {
			t.Fatal(err)
		}
		log.CommitBatch(request)
		endOffset += event.Offset(eventCount)
	}
	return log, matchesByBatch, endOffset
}

// drawIndex covers a prefix of the log, with false positives and ranges that are not indexed.
func drawIndex(draws *rapid.T, matches []event.Offset, endOffset event.Offset) listIndex {
	index := listIndex{end: endOffset - event.Offset(rapid.IntRange(0, int(endOffset)).Draw(draws, "index lag"))}
	index.err = rapid.SampledFrom([]error{nil, nil, nil, io.ErrUnexpectedEOF}).Draw(draws, "index error")
	for _, offset := range rapid.SliceOfN(rapid.IntRange(0, int(endOffset)), 0, 20).Draw(draws, "false positives") {
		matches = append(matches, event.Offset(offset))
	}
	var coveredEnd event.Offset
	for _, offset := range slices.Sorted(slices.Values(matches)) {
		if offset >= coveredEnd && offset < index.end {
			coveredEnd = min(offset+rapid.SampledFrom([]event.Offset{1, 1, 1, 1, 70, 3000}).Draw(draws, "span length"), index.end)
			index.spans = append(index.spans, service.OffsetSpan{From: offset, End: coveredEnd})
		}
	}
	return index
}

func TestReadsByKeyAndTimeEqualAScan(t *testing.T) {
	rapid.Check(t, func(draws *rapid.T) {
		log, matchesByBatch, endOffset := drawLog(t, draws)
		support := &service.ReadSupport{KeyIndex: drawIndex(draws, slices.Concat(matchesByBatch...), endOffset)}
		batchCount := len(matchesByBatch) - rapid.IntRange(1, len(matchesByBatch)).Draw(draws, "batches from until on")
		request := service.ReadRequest{
			From: event.Offset(rapid.IntRange(0, int(endOffset)+1).Draw(draws, "from")), Until: servicetest.StartTime.Add(time.Duration(batchCount) * time.Second),
			Limit: rapid.SampledFrom([]int{1, 2, 1000}).Draw(draws, "limit"), Filter: event.Filter{Key: []byte("y")},
		}
		expected := slices.DeleteFunc(slices.Concat(matchesByBatch[:batchCount]...), func(offset event.Offset) bool { return offset < request.From })
		memory := newMemory(rapid.SampledFrom([]int{0, 10_000, 3 * maxKeyedPageBytes, budget.DefaultClientBytes}).Draw(draws, "memory limit"))
		var offsets []event.Offset
		firstOffset, last := request.From, service.Page{NextOffset: request.From}
		collectPage := func(page service.Page) error {
			if page.From != last.NextOffset || last.IsUntilReached {
				return fmt.Errorf("a page from %d follows one that ends at %d with IsUntilReached %t", page.From, last.NextOffset, last.IsUntilReached)
			}
			offsets, last = append(offsets, listOffsets(t, page)...), page
			return nil
		}
		var err error
		if rapid.Bool().Draw(draws, "is tail") {
			err = Tail(t.Context(), NewSource(log, support, memory, request), request, collectPage)
		} else {
			for ; err == nil && !last.IsUntilReached; request.From = last.NextOffset {
				page, readError := Read(t.Context(), NewSource(log, support, memory, request), request)
				if err = errors.Join(readError, collectPage(page)); !page.IsLeaderRead || page.From == page.NextOffset && !page.IsUntilReached {
					draws.Fatalf("the page from %d is no leader read, or makes no progress", page.From)
				}
			}
		}
		if err != nil || !last.IsUntilReached || !slices.Equal(offsets, expected) {
			draws.Fatalf("offsets are %v, expected %v; IsUntilReached is %t and the error is %v", offsets, expected, last.IsUntilReached, err)
		}
		boundary, err := log.Read(t.Context(), service.ReadRequest{Since: request.Until, Limit: 1})
		if expectedOffset := max(boundary.From, firstOffset); err != nil || last.NextOffset != expectedOffset {
			draws.Fatalf("the last NextOffset is %d, expected %d; error %v", last.NextOffset, expectedOffset, err)
		}
	})
}

// countingLog counts the batches that reads return.
type countingLog struct {
	*servicetest.Log
	batchCount atomic.Int64
}

func (l *countingLog) Read(ctx context.Context, request service.ReadRequest) (service.Page, error) {
	page, err := l.Log.Read(ctx, request)
	if !request.OmitsEvents {
		l.batchCount.Add(int64(len(page.Batches)))
	}
	return page, err
}

func TestReadByKeyReadsOnlyTheBatchesOfCandidates(t *testing.T) {
	const batchCount, eventsPerBatch = 200, 100
	log, index := &countingLog{Log: servicetest.FillLog(t, batchCount, eventsPerBatch, 1)}, listIndex{end: batchCount * eventsPerBatch}
	for offset := event.Offset(450); offset < index.end; offset += 500 {
		index.spans = append(index.spans, service.OffsetSpan{From: offset, End: offset + 1}, service.OffsetSpan{From: offset + 9, End: offset + 10})
	}
	request := service.ReadRequest{Limit: 1000, Filter: event.Filter{Key: []byte("y")}}
	page, err := Read(t.Context(), NewSource(log, &service.ReadSupport{KeyIndex: index}, newMemory(budget.DefaultClientBytes), request), request)
	if expected := int64(len(index.spans) / 2); err != nil || page.NextOffset != index.end || log.batchCount.Load() != expected {
		t.Fatalf("the read ends at %d after %d batches, expected %d after %d; error %v", page.NextOffset, log.batchCount.Load(), index.end, expected, err)
	}
}

func newMemory(limitBytes int) *budget.Budget {
	return &budget.Budget{Limit: limitBytes, Granularity: 1}
}

func TestLookupWithoutMemoryKeepsOnlyItsFirstSpan(t *testing.T) {
	const batchCount, eventsPerBatch = 200, 100
	log, index := servicetest.FillLog(t, batchCount, eventsPerBatch, 1), listIndex{end: batchCount * eventsPerBatch}
	for offset := event.Offset(450); offset < index.end; offset += 500 {
		index.spans = append(index.spans, service.OffsetSpan{From: offset, End: offset + 1})
	}
	request := service.ReadRequest{Limit: 1000, Filter: event.Filter{Key: []byte("y")}}
	for limitBytes, expectedCount := range map[int]int{0: 1, budget.DefaultClientBytes: maxParallelSpans} {
		memory := newMemory(limitBytes)
		page, err := NewSource(log, &service.ReadSupport{KeyIndex: index}, memory, request).Read(t.Context(), request)
		if err != nil || len(page.Batches) != expectedCount || page.NextOffset != index.spans[expectedCount].From || memory.CountHolders() != 0 {
			t.Errorf("with %d bytes, got %d batches up to %d, %d reservations and error %v; expected %d batches", limitBytes, len(page.Batches), page.NextOffset, memory.CountHolders(), err, expectedCount)
		}
	}
}

func TestOnlyTheLogsTimeEndsARead(t *testing.T) {
	for _, hasQuorum := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(time.Until(servicetest.StartTime))
			log := servicetest.FillLog(t, 1, 1, 1)
			support := &service.ReadSupport{AdvanceLogTime: func(context.Context) error {
				if !hasQuorum {
					return context.DeadlineExceeded
				}
				log.CommitBatch()
				return nil
			}}
			request := service.ReadRequest{From: 1, Until: servicetest.StartTime.Add(3 * time.Second), Limit: 1, Wait: time.Minute}
			page, err := Read(t.Context(), NewSource(log, support, newMemory(budget.DefaultClientBytes), request), request)
			// Each batch advances the log by a second, so the attempts at 3 and 4 s do not reach Until.
			expectedDelay := map[bool]time.Duration{false: request.Wait, true: 5 * time.Second}[hasQuorum]
			if delay := time.Since(servicetest.StartTime); err != nil || page.IsUntilReached != hasQuorum || delay != expectedDelay {
				t.Fatalf("IsUntilReached is %t after %s, expected %t after %s; error %v", page.IsUntilReached, delay, hasQuorum, expectedDelay, err)
			}
		})
	}
}

func TestManyLiveTailsScanSeveralBatchesAtOnce(t *testing.T) {
	const eventCount = 50
	for tailCount, maxPageCount := range map[int]int{1: eventCount, 200: 6} {
		synctest.Test(t, func(t *testing.T) {
			log, support, request := servicetest.NewLog(), new(service.ReadSupport), service.ReadRequest{Filter: testFilter}
			var tails sync.WaitGroup
			for range tailCount {
				tails.Go(func() {
					pageCount, matchCount := 0, 0
					_ = Tail(t.Context(), NewSource(log, support, newMemory(budget.DefaultClientBytes), request), request, func(page service.Page) error {
						if pageCount, matchCount = pageCount+1, matchCount+len(listOffsets(t, page)); page.NextOffset < eventCount {
							return nil
						}
						return io.EOF
					})
					if matchCount != eventCount || pageCount > maxPageCount || pageCount < maxPageCount-1 {
						t.Errorf("one of %d tails got %d events in %d pages, expected %d in %d", tailCount, matchCount, pageCount, eventCount, maxPageCount)
					}
				})
			}
			for range eventCount {
				time.Sleep(time.Millisecond)
				commitKeys(t, log, "y", 1)
			}
			if tails.Wait(); support.FilteredTailCount.Load() != 0 {
				t.Errorf("%d ended tails are still counted", support.FilteredTailCount.Load())
			}
		})
	}
}

// oneTopicRegistry has every topic start at firstOffset.
type oneTopicRegistry struct {
	service.TopicRegistry
	firstOffset event.Offset
}

func (r oneTopicRegistry) GetTopic(context.Context, string) (service.Topic, error) {
	return service.Topic{FirstOffset: r.firstOffset}, nil
}

func TestReadersOfATopicSkipTheLogBeforeIt(t *testing.T) {
	const firstOffset = 100
	log, support := &countingLog{Log: servicetest.FillLog(t, firstOffset, 1, 1)}, &service.ReadSupport{Topics: oneTopicRegistry{firstOffset: firstOffset}}
	scan, err := event.NewAppend("scan", "", event.Event{Topic: "scans"})
	log.CommitBatch(scan)
	checkPage := func(page service.Page) error {
		if offsets := listOffsets(t, page); page.From != 0 || !slices.Equal(offsets, []event.Offset{firstOffset}) {
			t.Errorf("the page from %d has %v, expected one from 0 with offset %d", page.From, offsets, firstOffset)
		}
		return io.EOF
	}
	request := service.ReadRequest{Limit: 10, Filter: event.Filter{Topic: "scans"}}
	page, readError := Read(t.Context(), NewSource(log, support, newMemory(budget.DefaultClientBytes), request), request)
	if _ = checkPage(page); errors.Join(err, readError) != nil || log.batchCount.Load() != 1 {
		t.Errorf("the read took %d batches, expected 1; error %v", log.batchCount.Load(), errors.Join(err, readError))
	}
	if err := Tail(t.Context(), NewSource(log, support, newMemory(budget.DefaultClientBytes), request), request, checkPage); !errors.Is(err, io.EOF) {
		t.Error(err)
	}
}

// fixedReader answers every read with page and err.
type fixedReader struct {
	service.Reader
	page service.Page
	err  error
}

func (r fixedReader) Read(context.Context, service.ReadRequest) (service.Page, error) {
	return r.page, r.err
}

func TestFailedSearchForUntilKeepsTheBatchesBeforeIt(t *testing.T) {
	log := servicetest.FillLog(t, 100, 1, 1)
	page, err := log.Read(t.Context(), service.ReadRequest{Limit: 2})
	if err != nil {
		t.Fatal(err)
	}
	page.NextOffset = 80 // The source has omitted the batches from offset 2 on.
	reader := untilReader{source: fixedReader{page: page}, log: fixedReader{err: context.DeadlineExceeded}, until: servicetest.StartTime.Add(40 * time.Second)}
	if result, err := reader.Read(t.Context(), service.ReadRequest{}); err != nil || result.NextOffset != 2 || result.IsUntilReached {
		t.Errorf("NextOffset is %d and IsUntilReached %t, expected 2 and false; error %v", result.NextOffset, result.IsUntilReached, err)
	}
	page.From = 2
	reader.source = fixedReader{page: page}
	if _, err := reader.Read(t.Context(), service.ReadRequest{From: 2}); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a page without a batch before until has error %v, expected that of the search", err)
	}
}

func TestPeriodBeforeATopicEndsAtItsOwnLastEvent(t *testing.T) {
	const firstOffset, untilOffset = 100, 40
	for _, hasEvent := range []bool{false, true} {
		log, support := servicetest.FillLog(t, firstOffset, 1, 1), &service.ReadSupport{Topics: oneTopicRegistry{firstOffset: firstOffset}}
		if hasEvent {
			scan, err := event.NewAppend("scan", "", event.Event{Topic: "scans"})
			if log.CommitBatch(scan); err != nil {
				t.Fatal(err)
			}
		}
		request := service.ReadRequest{Limit: 10, Until: servicetest.StartTime.Add(untilOffset * time.Second), Filter: event.Filter{Topic: "scans"}}
		page, err := Read(t.Context(), NewSource(log, support, newMemory(budget.DefaultClientBytes), request), request)
		if err != nil || page.NextOffset != untilOffset || !page.IsUntilReached {
			t.Errorf("with hasEvent %t, NextOffset is %d and IsUntilReached %t, expected %d and true; error %v", hasEvent, page.NextOffset, page.IsUntilReached, untilOffset, err)
		}
	}
}

// slowLinkLog shares a link of one read a second equally among concurrent reads of events.
type slowLinkLog struct {
	*servicetest.Log
	readCount atomic.Int64
}

func (l *slowLinkLog) Read(ctx context.Context, request service.ReadRequest) (service.Page, error) {
	if !request.OmitsEvents {
		l.readCount.Add(1)
		defer l.readCount.Add(-1)
		time.Sleep(time.Millisecond)
		select {
		case <-time.After(time.Duration(l.readCount.Load()) * time.Second):
		case <-ctx.Done():
			return service.Page{}, ctx.Err()
		}
	}
	return l.Log.Read(ctx, request)
}

func TestRetriedLookupProgressesOnASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const batchCount, eventsPerBatch = 200, 100
		log, index := &slowLinkLog{Log: servicetest.FillLog(t, batchCount, eventsPerBatch, 1)}, listIndex{end: batchCount * eventsPerBatch}
		for offset := event.Offset(450); offset < index.end; offset += 500 {
			index.spans = append(index.spans, service.OffsetSpan{From: offset, End: offset + 1})
		}
		support := &service.ReadSupport{KeyIndex: index}
		checkBatchCount := func(key string, timeout time.Duration, expectedCount int) {
			t.Helper()
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			request := service.ReadRequest{Limit: 1000, Filter: event.Filter{Key: []byte(key)}}
			page, err := NewSource(log, support, newMemory(budget.DefaultClientBytes), request).Read(ctx, request)
			if len(page.Batches) != expectedCount || (err != nil) != (expectedCount == 0) || err == nil && page.NextOffset != index.spans[expectedCount].From {
				t.Fatalf("key %q has %d batches up to %d and error %v, expected %d batches", key, len(page.Batches), page.NextOffset, err, expectedCount)
			}
		}
		checkBatchCount("y", service.DefaultTimeout, 0)
		checkBatchCount("y", service.DefaultTimeout, 1)
		checkBatchCount("other", time.Minute, maxParallelSpans)
		time.Sleep(slowKeyLifetime)
		checkBatchCount("y", time.Minute, maxParallelSpans)
	})
}
