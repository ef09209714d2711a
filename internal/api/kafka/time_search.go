package kafkaapi

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	kafkarecord "github.com/quorlog/quorlog/internal/api/kafka/record"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

type offsetResult = kmsg.ListOffsetsResponseTopicPartition

// timeSearch finds, for each of some partitions, the first record whose time, as consumers see it, is not
// before unixMilli. Producers' times have no order, but none exceeds the log's timestamp by more than
// kafkarecord.MaxTimestampLead, so the log's time index tells where to start scanning.
type timeSearch struct {
	unixMilli int64
	router    partitionRouter[*offsetResult]
	// results have the offset -1 until a record is found, and keep it if there is none.
	results    []*offsetResult
	foundCount int
	// partitions has an element for each of results.
	partitions []partition
}

type timeSearchKey struct {
	partition partition
	unixMilli int64
}

// timeSearchProgress is what an interrupted search has learned about one partition.
type timeSearchProgress struct {
	// offset is that of the result if isFound. Otherwise no earlier record matches.
	offset    event.Offset
	timestamp int64
	isFound   bool
}

func (t *timeSearch) addPartition(added partition, result *offsetResult) {
	t.router.addPartition(added, result)
	t.results, t.partitions = append(t.results, result), append(t.partitions, added)
}

func (t *timeSearch) inspectRecord(result *offsetResult, record *event.RecordView) (needsMore bool) {
	if timestamp := kafkarecord.GetTimestamp(&record.Record); result.Offset < 0 && timestamp >= t.unixMilli {
		result.Offset, result.Timestamp, t.foundCount = int64(record.Offset), timestamp, t.foundCount+1
	}
	return t.foundCount < len(t.results)
}

// searchByTime scans until each partition has a result, or to the confirmed end of the log.
// At maxSearchBytes or deadline, the remaining partitions get the offset that it has reached. A consumer
// that starts there gets older records too, and misses none.
// After an error, the next search for the same time continues where this one stopped.
func (s *server) searchByTime(ctx context.Context, search *timeSearch, deadline time.Time) error {
	from, err := s.loadTimeSearch(ctx, search)
	if err != nil || search.foundCount == len(search.results) {
		return err
	}
	query := service.ReadRequest{Since: time.UnixMilli(search.unixMilli).Add(-kafkarecord.MaxTimestampLead), Limit: searchGrowthFactor}
	ctx, read, stop := s.startScan(ctx, s.Backend.Resources.ClientMemory)
	defer stop()
	page, err := readFromLeader(ctx, read, query)
	scanCtx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	for endOffset, scannedBytes := page.EndOffset, 0; err == nil; {
		if err = search.router.routePage(page, search.inspectRecord); err != nil {
			break
		}
		if from = max(from, page.NextOffset); search.foundCount == len(search.results) || from >= endOffset {
			return nil
		}
		limit := min(query.Limit*searchGrowthFactor, service.MaxPageEvents)
		if from > page.NextOffset {
			limit = service.MaxPageEvents
		}
		query = service.ReadRequest{From: from, Limit: limit, Consistency: service.ConsistencyFollower, MinEndOffset: endOffset}
		scannedBytes += page.CountUncompressedBytes()
		if err = scanCtx.Err(); err == nil && scannedBytes < maxSearchBytes {
			page, err = read(scanCtx, query)
		}
		if scannedBytes >= maxSearchBytes || err != nil && !time.Now().Before(deadline) && ctx.Err() == nil {
			for _, result := range search.results {
				if result.Offset < 0 {
					result.Offset, result.Timestamp = int64(from), search.unixMilli
				}
			}
			return nil
		}
	}
	s.saveTimeSearch(search, from)
	return err
}

// loadTimeSearch fills in the results that interrupted searches have found, unless a trim has removed them since.
// No record before from matches for another partition.
func (s *server) loadTimeSearch(ctx context.Context, search *timeSearch) (from event.Offset, _ error) {
	if slices.ContainsFunc(search.partitions, func(selected partition) bool {
		return s.savedTimeSearches.Contains(timeSearchKey{selected, search.unixMilli})
	}) {
		// The leader states the start of the log with its end.
		if _, err := s.fetchLogEnd(ctx); err != nil {
			return 0, err
		}
	}
	from = math.MaxInt64
	for i, selected := range search.partitions {
		progress, _ := s.savedTimeSearches.Get(timeSearchKey{selected, search.unixMilli})
		if progress.isFound && progress.offset >= s.Backend.GetStartOffset() {
			search.results[i].Offset, search.results[i].Timestamp, search.foundCount = int64(progress.offset), progress.timestamp, search.foundCount+1
		} else {
			from = min(from, max(progress.offset, selected.topic.FirstOffset))
		}
	}
	return from, nil
}

func (s *server) saveTimeSearch(search *timeSearch, scanOffset event.Offset) {
	for i, result := range search.results {
		progress := timeSearchProgress{offset: scanOffset}
		if result.Offset >= 0 {
			progress = timeSearchProgress{offset: event.Offset(result.Offset), timestamp: result.Timestamp, isFound: true}
		}
		s.savedTimeSearches.Add(timeSearchKey{search.partitions[i], search.unixMilli}, progress)
	}
}
