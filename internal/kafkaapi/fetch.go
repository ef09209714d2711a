package kafkaapi

import (
	"context"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/service"
)

const (
	// minRedirectVersion is the first Fetch with a preferred read replica.
	minRedirectVersion = 11
	// redirectInterval is how long a gateway itself serves a consumer that has returned from its follower. Its
	// follower may be alive in gossip and still be lagging, or unreachable for that consumer.
	redirectInterval = time.Minute
)

func (c *connection) serveFetch(ctx context.Context, received *request, body *kmsg.FetchRequest) kmsg.Response {
	response := kmsg.NewPtrFetchResponse()
	if body.SessionID != 0 {
		response.ErrorCode = kerr.FetchSessionIDNotFound.Code
		return response
	}
	var filter partitionFilter
	for _, topic := range body.Topics {
		topicResponse := kmsg.FetchResponseTopic{Topic: topic.Topic}
		for _, partition := range topic.Partitions {
			result := kmsg.NewFetchResponseTopicPartition()
			result.RecordBatches = []byte{} // librdkafka rejects null.
			err := filter.admitPartition(received, topic.Topic, partition.Partition)
			if err == nil {
				err = c.fetchPartition(ctx, received, body, partition, &result)
			}
			result.Partition, result.ErrorCode = partition.Partition, readErrors.getCode(err)
			result.LogStartOffset, result.LastStableOffset = 0, result.HighWatermark
			topicResponse.Partitions = append(topicResponse.Partitions, result)
		}
		response.Topics = append(response.Topics, topicResponse)
	}
	return response
}

func (c *connection) fetchPartition(ctx context.Context, received *request, body *kmsg.FetchRequest,
	partition kmsg.FetchRequestTopicPartition, result *kmsg.FetchResponseTopicPartition,
) error {
	result.HighWatermark = -1
	epoch, err := c.checkLeaderEpoch(partition.CurrentLeaderEpoch)
	if err != nil {
		return err
	}
	if partition.FetchOffset < 0 {
		return kerr.OffsetOutOfRange
	}
	from := event.Offset(partition.FetchOffset)
	if err := c.checkPosition(received, from); err != nil || c.redirectToFollower(received, result) {
		return err
	}
	batch, endOffset, err := c.fetcher.fetchBatch(ctx, pageQuery{
		from: from, maxBatchBytes: int(min(body.MaxBytes, partition.PartitionMaxBytes)), leaderEpoch: epoch,
	}, min(time.Duration(max(body.MaxWaitMillis, 0))*time.Millisecond, service.MaxWait))
	if err != nil && c.redirectToGateway(received, result) {
		return nil
	} else if err != nil {
		return err
	}
	// The leader has confirmed the end offset of an empty page, so this member's lag is not the cause.
	if from > endOffset {
		return kerr.OffsetOutOfRange
	}
	result.RecordBatches, result.HighWatermark = batch, int64(endOffset)
	return nil
}

func (c *connection) redirectToFollower(received *request, result *kmsg.FetchResponseTopicPartition) (isRedirected bool) {
	if c.Role == service.RoleFollower || received.version < minRedirectVersion || time.Since(c.lastRedirectTime) < redirectInterval {
		return false
	}
	// A single gateway could not move the consumer from a failed follower; see selectGateways.
	if view := c.topology.getTopology(); len(view.followers) == 0 || len(view.gateways) < gatewaysPerClient {
		return false
	}
	c.fetcher.discardPages()
	c.lastRedirectTime, result.PreferredReadReplica = time.Now(), FollowerNodeID
	return true
}

// redirectToGateway replaces a follower's error, after which franz-go would stay with that follower.
func (c *connection) redirectToGateway(received *request, result *kmsg.FetchResponseTopicPartition) (isRedirected bool) {
	gateways := c.topology.getTopology().selectGateways(c.getRoutingKey(received))
	if c.Role != service.RoleFollower || received.version < minRedirectVersion || len(gateways) == 0 {
		return false
	}
	result.PreferredReadReplica = gateways[0].NodeID
	return true
}
