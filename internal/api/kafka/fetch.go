package kafkaapi

import (
	"cmp"
	"context"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	kafkarecord "github.com/quorlog/quorlog/internal/api/kafka/record"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/service"
)

// minRedirectVersion is the first Fetch with a preferred read replica.
const minRedirectVersion = 11

type fetchResult = kmsg.FetchResponseTopicPartition

func (c *connection) serveFetch(ctx context.Context, received *request, body *kmsg.FetchRequest) kmsg.Response {
	response := kmsg.NewPtrFetchResponse()
	if body.SessionID != 0 {
		response.ErrorCode = received.reportError(readErrors, kerr.FetchSessionIDNotFound)
		return response
	}
	filter, now := c.newPartitionFilter(received), time.Now()
	c.fetcher.closeUnusedStreams(now)
	query := fetchQuery{
		maxBytes: int(body.MaxBytes), leaderEpoch: getLeaderEpoch(c.Backend.HistoryGuard.FindClusterID()),
		wait: min(time.Duration(max(body.MaxWaitMillis, 0))*time.Millisecond, service.MaxWait),
	}
	// servedResults has an element for each of query.streams.
	var servedResults []*fetchResult
	for _, topic := range body.Topics {
		var topicError error
		if body.Version >= minTopicIDVersion {
			topic.Topic, topicError = filter.findTopicName(ctx, topic.TopicID)
		}
		results := make([]fetchResult, len(topic.Partitions))
		for i, requested := range topic.Partitions {
			result := &results[i]
			result.Default()
			result.Partition, result.HighWatermark, result.RecordBatches = requested.Partition, -1, []byte{} // librdkafka rejects null.
			selected, err := filter.admitPartition(ctx, topic.Topic, requested.Partition)
			if err = cmp.Or(topicError, err); err == nil {
				err = c.checkFetch(received, requested)
			}
			if err != nil {
				c.failFetch(received, err, result)
				query.wait = 0
			} else if opened := c.fetcher.openStream(selected, now); c.mayRedirectToFollower(received) && now.Sub(opened.redirectTime) >= redirectInterval {
				opened.discardBatches()
				opened.redirectTime, result.PreferredReadReplica, query.wait = now, FollowerNodeID, 0
			} else {
				isSequential := opened.seekTo(event.Offset(requested.FetchOffset), int(min(body.MaxBytes, requested.PartitionMaxBytes)))
				opened.acceptsGap, query.hasSeek = received.quirks.acceptsEmptyBatch(requested), query.hasSeek || !isSequential
				query.streams, query.isSequential, servedResults = append(query.streams, opened), query.isSequential || isSequential, append(servedResults, result)
			}
		}
		response.Topics = append(response.Topics, kmsg.FetchResponseTopic{Topic: topic.Topic, TopicID: topic.TopicID, Partitions: results})
	}
	if len(query.streams) == 0 {
		c.fetcher.releaseMemory()
	} else if err := c.fetcher.fillStreams(ctx, query); err != nil {
		c.fetcher.releaseMemory()
		c.failFetch(received, err, servedResults...)
	} else {
		c.answerFetch(ctx, received, query, servedResults)
	}
	return response
}

func (c *connection) checkFetch(received *request, requested kmsg.FetchRequestTopicPartition) error {
	if _, err := c.checkLeaderEpoch(getFetchEpoch(received, requested)); err != nil {
		return err
	}
	if requested.FetchOffset < 0 {
		return kerr.OffsetOutOfRange
	}
	return c.checkPosition(received, event.Offset(requested.FetchOffset))
}

// answerFetch gives each partition one batch at most. Only the response's first batch may exceed query.maxBytes.
func (c *connection) answerFetch(ctx context.Context, received *request, query fetchQuery, results []*fetchResult) {
	responseBytes := 0
	for i, current := range query.streams {
		result, topic := results[i], current.partition.topic
		if current.isOutOfRange {
			result.ErrorCode = received.reportError(readErrors, kerr.OffsetOutOfRange)
			continue
		}
		if len(current.batches) == 0 {
			// An empty batch moves the consumer past a long gap, which no member then scans again.
			if nextOffset := min(current.scanOffset, getMinEndOffset(topic, c.fetcher.endOffset)); nextOffset > current.fetchOffset && current.acceptsGap {
				result.RecordBatches = kafkarecord.EncodeGap(nextOffset, query.leaderEpoch, !received.quirks.has(quirkRejectsEmptyControlBatch))
			}
		} else if first := current.batches[0]; responseBytes == 0 || responseBytes+len(first.Bytes) <= query.maxBytes {
			result.RecordBatches, responseBytes = current.takeBatch(), responseBytes+len(first.Bytes)
			c.metrics.CountFetchedRecords(topic.Name, first.RecordCount)
		}
		result.HighWatermark = int64(c.findHighWatermark(ctx, current))
		result.LogStartOffset, result.LastStableOffset = int64(topic.FirstOffset), result.HighWatermark
	}
	c.fetcher.prepareNextFetch(ctx, query)
}

// findHighWatermark equals the consumer's position only if the partition has no further record before a confirmed end of the log.
func (c *connection) findHighWatermark(ctx context.Context, current *stream) event.Offset {
	position := max(current.fetchOffset, current.sentOffset)
	if endOffset := c.boundEndOffset(ctx, current, position); endOffset > position {
		return endOffset
	} else if !c.fetcher.isEndConfirmed {
		return position + 1
	}
	return position
}

// boundEndOffset exceeds position if the partition may have a record from there to the fetcher's endOffset.
func (c *connection) boundEndOffset(ctx context.Context, current *stream, position event.Offset) event.Offset {
	logEnd := c.fetcher.endOffset
	if current.getNextOffset() >= logEnd {
		return getMinEndOffset(current.partition.topic, logEnd)
	}
	if endOffset := c.partitionEnds.getRecentEndOffset(current.partition); endOffset > position {
		return endOffset
	}
	if time.Since(c.fetcher.searchFailureTime) <= maxHighWatermarkAge {
		return logEnd
	}
	ctx, cancel := context.WithTimeout(ctx, maxSearchDuration)
	defer cancel()
	defer time.AfterFunc(memoryPollInterval, func() { c.cancelOnMemoryWait(ctx, cancel) }).Stop()
	endOffset, err := c.findEndOffset(ctx, current.partition, logEnd)
	if err != nil {
		c.fetcher.searchFailureTime = time.Now()
		return logEnd
	}
	return endOffset
}

// cancelOnMemoryWait ends the search of a Fetch once any reader waits for memory. The Fetch holds its page meanwhile,
// so the search could wait for that very memory, until the budget evicts the connection with its unsent records.
func (s *server) cancelOnMemoryWait(ctx context.Context, cancel context.CancelFunc) {
	for ctx.Err() == nil && !s.Backend.Resources.ClientMemory.HasWaiters() {
		notify.Sleep(ctx, memoryPollInterval)
	}
	cancel()
}

// failFetch replaces a follower's transient error, after which franz-go would stay with that follower, with a redirect to the gateway.
func (c *connection) failFetch(received *request, err error, results ...*fetchResult) {
	var gateways []broker
	if c.Role == service.RoleFollower && received.version >= minRedirectVersion && readErrors.getCode(err) == readErrors.defaultError.Code {
		gateways = c.topology.getTopology().selectGateways(c.getRoutingKey(received))
	}
	for _, result := range results {
		if len(gateways) > 0 {
			result.PreferredReadReplica = received.quirks.convertNodeID(gateways[0].NodeID)
		} else {
			result.ErrorCode = received.reportError(readErrors, err)
		}
	}
}

func (c *connection) mayRedirectToFollower(received *request) bool {
	if c.Role == service.RoleFollower || received.version < minRedirectVersion {
		return false
	}
	if received.quirks.has(quirkKeepsReadReplica) {
		return false
	}
	// A single gateway could not move the consumer from a failed follower; see selectGateways.
	view := c.topology.getTopology()
	return len(view.followers) > 0 && len(view.gateways) >= gatewaysPerClient
}
