package kafkaapi

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

func TestRunningConsumerDetectsARestoreThatLowersTheLeaderEpoch(t *testing.T) {
	first, second := event.NewClusterID([16]byte{9}, event.Tip{Index: 1}), event.NewClusterID([16]byte{1}, event.Tip{Index: 2, EndOffset: 4})
	if getLeaderEpoch(second) >= getLeaderEpoch(first) {
		t.Fatalf("the second epoch is %d, expected below %d", getLeaderEpoch(second), getLeaderEpoch(first))
	}
	var clusterID atomic.Pointer[event.ClusterID]
	clusterID.Store(&first)
	config, listener, members := newConfig(servicetest.FillLog(t, 1, 10, 1)), openListener(t), listMembers(service.RoleGateway, 1)
	members[0].KafkaAddress = listener.Addr().String()
	config.Backend.Inspector = servicetest.Member{Members: members}
	config.Backend.HistoryGuard = service.HistoryGuard{GetClusterID: func() event.ClusterID { return *clusterID.Load() }, AllowsUnpinnedReads: true}
	startServer(t, listener, config)
	consumer, err := kgo.NewClient(kgo.SeedBrokers(members[0].KafkaAddress), kgo.ConsumeTopics(event.WholeLogTopic), kgo.MetadataMinAge(10*time.Millisecond), kgo.FetchMaxWait(50*time.Millisecond))
	requireNoError(t, err)
	defer consumer.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	requireNoError(t, consumer.PollFetches(ctx).Err())
	clusterID.Store(&second)
	err = consumer.PollFetches(ctx).Err()
	if loss, isLoss := errors.AsType[*kgo.ErrDataLoss](err); !isLoss || loss.ResetTo != 4 {
		t.Errorf("the consumer got the error %v, expected the loss of the events from offset 4", err)
	}
}
