package kafkaapi

import (
	"context"
	"time"

	"github.com/quorlog/quorlog/internal/kafkarecord"
	"github.com/quorlog/quorlog/internal/service"
)

const (
	// maxSearchBytes and maxSearchDuration bound the scan of one search. The bytes are uncompressed.
	maxSearchBytes    = 256 << 20
	maxSearchDuration = 3 * time.Second
	// searchGrowthFactor multiplies the event limit from each page to the next.
	searchGrowthFactor = 8
)

// searchByTime returns the first record whose time, as consumers see it, is not before unixMilli,
// or -1 if there is none. Producers' times have no order, but none exceeds the log's timestamp by
// more than kafkarecord.MaxTimestampLead, so the log's time index tells where to start scanning.
//
// A scan that reaches its bound returns the last record that it read. A consumer that starts
// there gets older records too, and misses none.
func (s *server) searchByTime(ctx context.Context, unixMilli int64) (offset, timestamp int64, err error) {
	query := service.ReadRequest{Since: time.UnixMilli(unixMilli).Add(-kafkarecord.MaxTimestampLead), Limit: searchGrowthFactor}
	ctx, read, stop := s.startScan(ctx, 0)
	defer stop()
	page, err := readFromLeader(ctx, read, query)
	scanCtx, cancel := context.WithTimeout(ctx, maxSearchDuration)
	defer cancel()
	for endOffset, scannedBytes := page.EndOffset, 0; err == nil; {
		for record, err := range page.IterateViews() {
			if err != nil {
				return -1, -1, err
			}
			if offset, timestamp = int64(record.Offset), kafkarecord.GetTimestamp(&record.Record); timestamp >= unixMilli {
				return offset, timestamp, nil
			}
		}
		if page.NextOffset >= endOffset {
			break
		}
		for _, batch := range page.Batches {
			scannedBytes += batch.UncompressedLength()
		}
		if scannedBytes >= maxSearchBytes {
			return offset, timestamp, nil
		}
		limit := min(query.Limit*searchGrowthFactor, service.MaxPageEvents)
		query = service.ReadRequest{From: page.NextOffset, Limit: limit, Consistency: service.ConsistencyFollower, MinEndOffset: endOffset}
		if page, err = read(scanCtx, query); err != nil && scanCtx.Err() != nil && ctx.Err() == nil {
			return offset, timestamp, nil
		}
	}
	return -1, -1, err
}
