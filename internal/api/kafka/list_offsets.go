package kafkaapi

import (
	"cmp"
	"context"
	"math"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

// The timestamps that stand for the ends of the log.
const (
	latestTimestamp   = -1
	earliestTimestamp = -2
)

func (c *connection) serveListOffsets(ctx context.Context, received *request, body *kmsg.ListOffsetsRequest) kmsg.Response {
	ctx, cancel := context.WithTimeout(ctx, offsetQueryTimeout)
	defer cancel()
	response, filter, searchesByTime := kmsg.NewPtrListOffsetsResponse(), c.newPartitionFilter(received), map[int64]*timeSearch{}
	earliestResults, latestResults := map[partition]*offsetResult{}, map[partition]*offsetResult{}
	for _, topic := range body.Topics {
		results := make([]offsetResult, len(topic.Partitions))
		for i, requested := range topic.Partitions {
			result := &results[i]
			result.Default()
			selected, err := filter.admitPartition(ctx, topic.Topic, requested.Partition)
			if err == nil {
				result.LeaderEpoch, err = c.checkLeaderEpoch(requested.CurrentLeaderEpoch)
			}
			switch unixMilli := requested.Timestamp; {
			case err != nil:
			case unixMilli == earliestTimestamp:
				earliestResults[selected] = result
			case unixMilli == latestTimestamp:
				latestResults[selected] = result
			case unixMilli < 0:
				err = kerr.UnsupportedVersion
			default:
				searchesByTime[unixMilli] = cmp.Or(searchesByTime[unixMilli], &timeSearch{unixMilli: unixMilli})
				searchesByTime[unixMilli].addPartition(selected, result)
			}
			result.Partition, result.ErrorCode = requested.Partition, received.reportError(readErrors, err)
		}
		response.Topics = append(response.Topics, kmsg.ListOffsetsResponseTopic{Topic: topic.Topic, Partitions: results})
	}
	findEarliestOffsets(ctx, &c.partitionEnds, earliestResults, func(result *offsetResult, earliest event.Offset, err error) {
		if result.ErrorCode = received.reportError(readErrors, err); err == nil {
			result.Offset = int64(earliest)
		}
	})
	c.findLatestOffsets(ctx, received, latestResults)
	var err error
	deadline := time.Now().Add(maxSearchDuration)
	for _, search := range searchesByTime {
		if err == nil {
			err = c.searchByTime(ctx, search, deadline)
		}
		for _, result := range search.results {
			if result.Offset < 0 {
				result.ErrorCode = received.reportError(readErrors, err)
			}
		}
	}
	return response
}

// findLatestOffsets fills in results.
func (s *server) findLatestOffsets(ctx context.Context, received *request, results map[partition]*offsetResult) {
	topics := topicEndsSet{}
	for selected := range results {
		topics.addTopic(s.partitionEnds.getTopicEnds(selected.topic))
	}
	refreshError := s.partitionEnds.refreshEnds(ctx, topics)
	for selected, result := range results {
		latest, err := event.Offset(0), refreshError
		if err == nil {
			latest, err = s.findEndOffset(ctx, topics[selected.topic.Name], selected.index)
		}
		if result.ErrorCode = received.reportError(readErrors, err); err == nil {
			result.Offset = int64(latest)
		}
	}
}

// fetchLogEnd covers every append that was acknowledged before the call.
func (s *server) fetchLogEnd(ctx context.Context) (event.Offset, error) {
	page, err := readFromLeader(ctx, s.Backend.Read, service.ReadRequest{From: math.MaxInt64, Limit: 1})
	return page.EndOffset, err
}

func readFromLeader(ctx context.Context, read readFunc, query service.ReadRequest) (service.Page, error) {
	ctx, cancel := context.WithTimeout(ctx, service.DefaultTimeout)
	defer cancel()
	query.Consistency = service.ConsistencyLeader
	query, err := query.Normalize()
	if err != nil {
		return service.Page{}, err
	}
	return read(ctx, query)
}
