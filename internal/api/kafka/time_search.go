package kafkaapi

import (
	"context"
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
}

func (t *timeSearch) addPartition(added partition, result *offsetResult) {
	t.router.addPartition(added, result)
	t.results = append(t.results, result)
}

func (t *timeSearch) inspectRecord(result *offsetResult, record *event.RecordView) (needsMore bool) {
	if timestamp := kafkarecord.GetTimestamp(&record.Record); result.Offset < 0 && timestamp >= t.unixMilli {
		result.Offset, result.Timestamp, t.foundCount = int64(record.Offset), timestamp, t.foundCount+1
	}
	return t.foundCount < len(t.results)
}

// searchByTime gives the remaining partitions the offset that it has reached when it exceeds maxSearchBytes
// or deadline. A consumer that starts there gets older records too, and misses none.
func (s *server) searchByTime(ctx context.Context, search *timeSearch, deadline time.Time) error {
	query := service.ReadRequest{Since: time.UnixMilli(search.unixMilli).Add(-kafkarecord.MaxTimestampLead), Limit: searchGrowthFactor}
	ctx, read, stop := s.startScan(ctx)
	defer stop()
	page, err := readFromLeader(ctx, read, query)
	scanCtx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	for endOffset, scannedBytes := page.EndOffset, 0; err == nil; {
		if err = search.router.routePage(page, search.inspectRecord); err != nil || search.foundCount == len(search.results) || page.NextOffset >= endOffset {
			break
		}
		limit := min(query.Limit*searchGrowthFactor, service.MaxPageEvents)
		query = service.ReadRequest{From: page.NextOffset, Limit: limit, Consistency: service.ConsistencyFollower, MinEndOffset: endOffset}
		if scannedBytes += page.CountUncompressedBytes(); scannedBytes < maxSearchBytes {
			page, err = read(scanCtx, query)
		}
		if scannedBytes >= maxSearchBytes || scanCtx.Err() != nil && ctx.Err() == nil {
			for _, result := range search.results {
				if result.Offset < 0 {
					result.Offset, result.Timestamp = int64(query.From), search.unixMilli
				}
			}
			return nil
		}
	}
	return err
}
