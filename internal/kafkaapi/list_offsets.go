package kafkaapi

import (
	"context"
	"math"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/internal/service"
)

// The timestamps that stand for the ends of the log.
const (
	latestTimestamp   = -1
	earliestTimestamp = -2
)

func (c *connection) serveListOffsets(ctx context.Context, received *request, body *kmsg.ListOffsetsRequest) kmsg.Response {
	response := kmsg.NewPtrListOffsetsResponse()
	var filter partitionFilter
	for _, topic := range body.Topics {
		topicResponse := kmsg.ListOffsetsResponseTopic{Topic: topic.Topic}
		for _, partition := range topic.Partitions {
			result := kmsg.NewListOffsetsResponseTopicPartition()
			err := filter.admitPartition(received, topic.Topic, partition.Partition)
			if err == nil {
				result.LeaderEpoch, err = c.checkLeaderEpoch(partition.CurrentLeaderEpoch)
			}
			if err == nil {
				result.Offset, result.Timestamp, err = c.findOffset(ctx, partition.Timestamp)
			}
			result.Partition, result.ErrorCode = partition.Partition, readErrors.getCode(err)
			topicResponse.Partitions = append(topicResponse.Partitions, result)
		}
		response.Topics = append(response.Topics, topicResponse)
	}
	return response
}

func (s *server) findOffset(ctx context.Context, unixMilli int64) (offset, timestamp int64, err error) {
	switch {
	case unixMilli == earliestTimestamp:
		return 0, -1, nil
	case unixMilli == latestTimestamp:
		offset, err = s.fetchEndOffset(ctx)
		return offset, -1, err
	case unixMilli < 0:
		return -1, -1, kerr.UnsupportedVersion
	}
	return s.searchByTime(ctx, unixMilli)
}

// fetchEndOffset covers every append that was acknowledged before the call.
func (s *server) fetchEndOffset(ctx context.Context) (int64, error) {
	page, err := readFromLeader(ctx, s.Backend.Read, service.ReadRequest{From: math.MaxInt64, Limit: 1})
	return int64(page.EndOffset), err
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
