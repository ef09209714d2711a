package kafkaload

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/event"
)

// Result summarizes a Load without violations.
type Result struct {
	AcknowledgedCount int
	// RedeliveryCount counts the uncommitted events that a group read again after a rebalance.
	RedeliveryCount int
}

// checkLog requires that the log has the records of each series once, in order and where they were
// acknowledged, and that every partitionTrace is a prefix of its partition. It consumes the traces.
func (l *Load) checkLog(ctx context.Context) (result Result, err error) {
	const pageLimit = 10_000
	seriesByKey, storedCounts := map[string]*series{}, map[*series]int{}
	for _, current := range l.series {
		seriesByKey[current.key] = current
	}
	request := client.ReadRequest{From: client.Offset(l.startOffset), Limit: pageLimit, Consistency: client.ConsistencyLeader}
	for hasMore := true; hasMore; {
		page, err := l.config.Reference.Read(ctx, request)
		if err != nil {
			return result, err
		}
		for _, record := range page.Records {
			if current := seriesByKey[string(record.Key)]; current != nil {
				if number := storedCounts[current]; !current.isAcknowledgedAs(number, &record) {
					return result, fmt.Errorf("offset %d has record %s of %s, expected record %d at its acknowledged offset and partition", record.Offset, record.Data, record.Key, number)
				}
				storedCounts[current]++
			}
			if err := l.checkTraces(&record); err != nil {
				return result, err
			}
		}
		request.From, hasMore = page.NextOffset, page.NextOffset < page.EndOffset
	}
	for _, current := range l.series {
		acknowledgedCount := len(current.listAcknowledgements())
		if result.AcknowledgedCount += acknowledgedCount; storedCounts[current] != acknowledgedCount {
			return result, fmt.Errorf("the log has %d of the %d acknowledged records of %s", storedCounts[current], acknowledgedCount, current.key)
		}
	}
	for _, current := range l.traces {
		if result.RedeliveryCount += current.redeliveryCount; slices.ContainsFunc(current.partitions[:], func(partition partitionTrace) bool { return len(partition.records) > 0 }) {
			return result, fmt.Errorf("%s read records that are not in the log, which ends at offset %d", current.name, request.From)
		}
	}
	return result, nil
}

func getPartition(record *client.Record, topic string) int32 {
	if topic != partitionedTopic {
		return 0
	}
	return int32(record.GetPartition(partitionCount))
}

func (s *series) isAcknowledgedAs(number int, record *client.Record) bool {
	acknowledgements := s.listAcknowledgements()
	if number >= len(acknowledgements) || string(record.Data) != strconv.Itoa(number) || cmp.Or(record.Topic, event.WholeLogTopic) != s.topic {
		return false
	}
	expected := acknowledgements[number]
	return expected.partition == getPartition(record, s.topic) && (expected.offset == int64(record.Offset) || expected.offset < 0 && s.hasRequestIDs)
}

func (l *Load) checkTraces(record *client.Record) error {
	digest := computeDigest(int64(record.Offset), record.Key, record.Data)
	for _, current := range l.traces {
		unchecked := &current.partitions[getPartition(record, current.topic)].records
		if !current.coversTopic(record.Topic) || len(*unchecked) == 0 {
			continue
		}
		if next := (*unchecked)[0]; next != digest {
			return fmt.Errorf("%s read a record with offset %d instead of the event that the native client reads at offset %d", current.name, next.offset, record.Offset)
		}
		*unchecked = (*unchecked)[1:]
	}
	return nil
}
