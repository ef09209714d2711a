package kafkaapi

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"sync"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
)

// getLeaderEpoch identifies a history, and not a term: an election never removes what a consumer
// has read, but a restore from the archive can.
func getLeaderEpoch(clusterID event.ClusterID) int32 {
	if _, isRestored := clusterID.GetRestoreOffset(); !isRestored {
		return 0
	}
	return 1 + int32(binary.BigEndian.Uint32(clusterID[:])>>2)
}

// checkLeaderEpoch returns the epoch of this cluster. A client that tracks none sends -1.
func (s *server) checkLeaderEpoch(clientEpoch int32) (int32, error) {
	clusterID := s.Backend.HistoryGuard.FindClusterID()
	if clusterID.IsZero() {
		return 0, kerr.NotLeaderForPartition
	}
	epoch := getLeaderEpoch(clusterID)
	if clientEpoch >= 0 && clientEpoch != epoch {
		return 0, kerr.FencedLeaderEpoch
	}
	return epoch, nil
}

// getFetchEpoch returns the epoch that a consumer tracks, or -1. With quirkSendsEpochZero a fenced Fetch would
// repeat for ever. checkPosition still applies to such a consumer.
func getFetchEpoch(received *request, requested kmsg.FetchRequestTopicPartition) int32 {
	if requested.CurrentLeaderEpoch == 0 && received.quirks.has(quirkSendsEpochZero) {
		return -1
	}
	return requested.CurrentLeaderEpoch
}

// checkPosition applies the service.HistoryGuard. A consumer names the cluster by having its ID
// anywhere in its client ID. The error's text goes to the log, because the responses have no field for it.
func (c *connection) checkPosition(received *request, nextOffset event.Offset) error {
	guard := c.Backend.HistoryGuard
	err := guard.CheckPosition(nextOffset, event.ClusterID{}, "client.id")
	if err == nil || strings.Contains(received.clientID, guard.FindClusterID().String()) {
		return nil
	}
	c.historyWarning.Do(func() {
		c.Logger.Warn("refused a Kafka consumer", "client", c.clientHost, "client_id", received.clientID, "error", err)
	})
	return kerr.PolicyViolation
}

// serveOffsetForLeaderEpoch tells a consumer how much of the history that it has read this cluster shares.
func (c *connection) serveOffsetForLeaderEpoch(ctx context.Context, received *request, body *kmsg.OffsetForLeaderEpochRequest) kmsg.Response {
	response := kmsg.NewPtrOffsetForLeaderEpochResponse()
	filter, getLogEnd := c.newPartitionFilter(received), sync.OnceValues(func() (event.Offset, error) { return c.fetchLogEnd(ctx) })
	for _, topic := range body.Topics {
		topicResponse := kmsg.OffsetForLeaderEpochResponseTopic{Topic: topic.Topic}
		for _, requested := range topic.Partitions {
			result := kmsg.NewOffsetForLeaderEpochResponseTopicPartition()
			_, err := filter.admitPartition(ctx, topic.Topic, requested.Partition)
			if err == nil {
				result.LeaderEpoch = requested.LeaderEpoch
				result.EndOffset, err = c.findEpochEnd(requested, getLogEnd)
			}
			result.Partition, result.ErrorCode = requested.Partition, received.reportError(readErrors, err)
			topicResponse.Partitions = append(topicResponse.Partitions, result)
		}
		response.Topics = append(response.Topics, topicResponse)
	}
	return response
}

func (s *server) findEpochEnd(query kmsg.OffsetForLeaderEpochRequestTopicPartition, getLogEnd func() (event.Offset, error)) (int64, error) {
	epoch, err := s.checkLeaderEpoch(query.CurrentLeaderEpoch)
	if err != nil {
		return -1, err
	}
	if query.LeaderEpoch == epoch {
		logEnd, err := getLogEnd()
		return int64(logEnd), err
	}
	// Every ancestor shares the log below this offset.
	restoreOffset, _ := s.Backend.HistoryGuard.FindClusterID().GetRestoreOffset()
	return int64(restoreOffset), nil
}

// checkExpectedVersions is checkPosition for the versions that a producer's appends expect. The retry of a stored append passes.
func (c *connection) checkExpectedVersions(ctx context.Context, received *request, appends []event.Append) error {
	guard := c.Backend.HistoryGuard
	if !guard.MayRefuseVersions() {
		return nil
	}
	for i := range appends {
		expectedVersion := appends[i].FindExpectedVersion()
		if expectedVersion == 0 || strings.Contains(received.clientID, guard.FindClusterID().String()) {
			continue
		}
		// The lookup also makes a member that has just started learn its cluster.
		if _, err := c.findRequest(ctx, appends[i].RequestID); err == nil {
			continue
		} else if !errors.Is(err, problem.NotFound) {
			return fmt.Errorf("cannot look up the request ID of a record with an expected version (%w): %w", err, kerr.NotLeaderForPartition)
		}
		if err := guard.CheckVersion(expectedVersion, "client.id"); err != nil && !strings.Contains(received.clientID, guard.FindClusterID().String()) {
			return problem.Errorf(problem.InvalidRequest, "%v", err)
		}
	}
	return nil
}
