package kafkaapi

import (
	"cmp"
	"context"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	kafkarecord "github.com/quorlog/quorlog/internal/api/kafka/record"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

// minRedirectVersion is the first Fetch with a preferred read replica.
const minRedirectVersion = 11

type fetchResult = kmsg.FetchResponseTopicPartition

func (c *connection) serveFetch(ctx context.Context, received *request, body *kmsg.FetchRequest) kmsg.Response {
	response := kmsg.NewPtrFetchResponse()
	// The epochs 0 and -1 ask for a full fetch, whatever the ID is. The response's ID 0 then says that there is no session.
	if body.SessionEpoch != 0 && body.SessionEpoch != -1 {
		response.ErrorCode = received.reportError(readErrors, kerr.FetchSessionIDNotFound)
		return response
	}
	filter, now := c.newPartitionFilter(received), time.Now()
	defer c.closeUnusedStreams(now)
	query := fetchQuery{
		maxBytes: int(body.MaxBytes), leaderEpoch: getLeaderEpoch(c.Backend.HistoryGuard.FindClusterID()),
		wait: min(time.Duration(max(body.MaxWaitMillis, 0))*time.Millisecond, service.MaxWait),
	}
	c.trackFetch(received, query.wait, false)
	c.renewLeadership(received, query.wait)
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
				c.trackFetch(received, 0, true)
			} else {
				c.checkRepeat(received, requested, opened)
				isSequential := opened.seekTo(event.Offset(requested.FetchOffset), int(min(body.MaxBytes, requested.PartitionMaxBytes)))
				opened.acceptsGap, query.hasSeek = received.quirks.acceptsEmptyBatch(requested), query.hasSeek || !isSequential
				query.streams, query.isSequential, servedResults = append(query.streams, opened), query.isSequential || isSequential, append(servedResults, result)
			}
		}
		response.Topics = append(response.Topics, kmsg.FetchResponseTopic{Topic: topic.Topic, TopicID: topic.TopicID, Partitions: results})
	}
	if len(query.streams) == 0 {
		c.fetcher.releaseMemory()
	} else if err := c.fetcher.fillStreams(ctx, query); err != nil || c.hasLostLeadership(received) {
		c.fetcher.releaseMemory()
		c.failFetch(received, cmp.Or[error](err, kerr.NotLeaderForPartition), servedResults...)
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
	return cmp.Or(c.checkPosition(received, event.Offset(requested.FetchOffset)), c.checkHandover())
}

// answerFetch gives each partition one batch at most. Only the response's first batch may exceed query.maxBytes.
func (c *connection) answerFetch(ctx context.Context, received *request, query fetchQuery, results []*fetchResult) {
	responseBytes := 0
	for i, current := range query.streams {
		result, topic := results[i], current.partition.topic
		if current.isOutOfRange {
			// Without the start, a consumer on a follower takes its offset to be beyond the end.
			result.LogStartOffset = int64(current.ends.getStartOffset(current.partition.index))
			result.ErrorCode = received.reportError(readErrors, kerr.OffsetOutOfRange)
			continue
		}
		if len(current.batches) == 0 {
			// An empty batch moves the consumer past a gap, which no member then scans again, but never past the end offset.
			if nextOffset := min(current.scanOffset, current.getKnownEnd().offset); nextOffset > current.fetchOffset && current.acceptsGap {
				result.RecordBatches = kafkarecord.EncodeGap(nextOffset, query.leaderEpoch, !received.quirks.has(quirkRejectsEmptyControlBatch))
			}
		} else if current.omitsRecords {
			current.takeBatch() // The consumer probably has these records, and continues after them.
		} else if first := current.batches[0]; responseBytes == 0 || responseBytes+len(first.Bytes) <= query.maxBytes {
			result.RecordBatches, responseBytes = current.takeBatch(), responseBytes+len(first.Bytes)
			c.metrics.CountFetchedRecords(topic.Name, first.RecordCount)
		}
	}
	if c.setHighWatermarks(ctx, query.streams, results) && c.hasLostLeadership(received) {
		c.fetcher.releaseMemory()
		for _, result := range results {
			result.HighWatermark, result.RecordBatches = -1, []byte{}
		}
		c.failFetch(received, kerr.NotLeaderForPartition, results...)
		return
	}
	c.fetcher.prepareNextFetch(ctx, query)
}

// failFetch replaces a follower's transient error, after which franz-go would stay with that follower, with a redirect to the gateway.
func (c *connection) failFetch(received *request, err error, results ...*fetchResult) {
	var gateways []broker
	if c.Role == service.RoleFollower && received.version >= minRedirectVersion && readErrors.getCode(err) == readErrors.defaultError.Code {
		gateways = c.topology.getTopology().selectGateways(c.getRoutingKey(received))
	}
	for _, result := range results {
		switch {
		case len(gateways) == 0:
			result.ErrorCode = received.reportError(readErrors, err)
		case received.quirks.has(quirkNeedsListedReplica):
			result.PreferredReadReplica = leaderAliasNodeID
		default:
			result.PreferredReadReplica = c.getClientNodeID(received, gateways[0])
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
