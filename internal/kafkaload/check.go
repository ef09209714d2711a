package kafkaload

import (
	"context"
	"fmt"
	"strconv"

	"github.com/quorlog/quorlog/client"
)

// Result summarizes a Load without violations.
type Result struct {
	AcknowledgedCount int
	// RedeliveryCount counts the uncommitted events that a group read again after a rebalance.
	RedeliveryCount int
}

// checkLog requires that the log has each producer's records once, in order and at their
// acknowledged offsets, and that every readHistory is a prefix of the log.
func (l *Load) checkLog(ctx context.Context) (result Result, err error) {
	const pageLimit = 10_000
	offsetsByKey, storedCounts := map[string][]int64{}, map[string]int{}
	for _, current := range l.producers {
		offsetsByKey[current.name] = current.listOffsets()
	}
	request := client.ReadRequest{From: client.Offset(l.startOffset), Limit: pageLimit, Consistency: client.ConsistencyLeader}
	for hasMore := true; hasMore; {
		page, err := l.config.Reference.Read(ctx, request)
		if err != nil {
			return result, err
		}
		for _, record := range page.Records {
			if offsets, isProduced := offsetsByKey[string(record.Key)]; isProduced {
				number := storedCounts[string(record.Key)]
				if number >= len(offsets) || offsets[number] != int64(record.Offset) || string(record.Data) != strconv.Itoa(number) {
					return result, fmt.Errorf("offset %d has record %s of %s, expected record %d at its acknowledged offset", record.Offset, record.Data, record.Key, number)
				}
				storedCounts[string(record.Key)]++
			}
			if err := l.checkHistories(record); err != nil {
				return result, err
			}
		}
		request.From, hasMore = page.NextOffset, page.NextOffset < page.EndOffset
	}
	for name, offsets := range offsetsByKey {
		if result.AcknowledgedCount += len(offsets); storedCounts[name] != len(offsets) {
			return result, fmt.Errorf("the log has %d of the %d acknowledged records of %s", storedCounts[name], len(offsets), name)
		}
	}
	for _, current := range l.histories {
		if result.RedeliveryCount += current.redeliveryCount; l.startOffset+int64(len(current.digests)) > int64(request.From) {
			return result, fmt.Errorf("%s read beyond the end of the log at offset %d", current.name, request.From)
		}
	}
	return result, nil
}

func (l *Load) checkHistories(record client.Record) error {
	index, digest := int(int64(record.Offset)-l.startOffset), computeDigest(record.Key, record.Data)
	for _, current := range l.histories {
		if index < len(current.digests) && current.digests[index] != digest {
			return fmt.Errorf("%s read another event at offset %d than the native client", current.name, record.Offset)
		}
	}
	return nil
}
