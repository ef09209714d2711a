package kafkaapi

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	kafkastate "github.com/quorlog/quorlog/internal/api/kafka/state"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

// interruptibleState fails its reads of single entries while lacksQuorum is set.
type interruptibleState struct {
	kafkastate.State
	lacksQuorum atomic.Bool
}

func (s *interruptibleState) GetEntry(ctx context.Context, key string) (service.StateEntry, error) {
	if s.lacksQuorum.Load() {
		return service.StateEntry{}, problem.NoQuorum
	}
	return s.State.GetEntry(ctx, key)
}

func dialInterruptibleServer(t *testing.T) (*testConn, *interruptibleState) {
	config := newConfig(servicetest.NewLog())
	state := &interruptibleState{State: config.Store.State}
	config.Store.State, config.Backend.CursorStore = state, &memoryCursors{}
	return dialNewServer(t, config), state
}

func TestConsumerFindsItsCoordinatorAndKeepsItsSessionWithoutAQuorum(t *testing.T) {
	conn, state := dialInterruptibleServer(t)
	joined := conn.joinStatically("pod-1")
	state.lacksQuorum.Store(true)
	found := conn.roundTrip(&kmsg.FindCoordinatorRequest{CoordinatorKeys: []string{"billing"}}).(*kmsg.FindCoordinatorResponse).Coordinators[0]
	if requireCode(t, found.ErrorCode, nil); found.Host != "gateway-1" {
		t.Fatalf("the coordinator is %q, expected gateway-1", found.Host)
	}
	for groupName, expected := range map[string]*kerr.Error{"billing": nil, "unloaded": kerr.CoordinatorNotAvailable} {
		heartbeat := &kmsg.HeartbeatRequest{Group: groupName, Generation: joined.Generation, MemberID: joined.MemberID}
		requireCode(t, conn.roundTrip(heartbeat).(*kmsg.HeartbeatResponse).ErrorCode, expected)
	}
}

func TestQueuedCommitsOfARemovedConsumerNeedOneLeaderRead(t *testing.T) {
	conn, state := dialInterruptibleServer(t)
	joined := conn.joinStatically("pod-1")
	commit := func(memberID string) int16 {
		return conn.roundTrip(&kmsg.OffsetCommitRequest{
			Group: "billing", Generation: joined.Generation, MemberID: memberID,
			Topics: []kmsg.OffsetCommitRequestTopic{{Topic: "scans", Partitions: make([]kmsg.OffsetCommitRequestTopicPartition, 1)}},
		}).(*kmsg.OffsetCommitResponse).Topics[0].Partitions[0].ErrorCode
	}
	requireCode(t, commit("removed"), kerr.UnknownMemberID)
	state.lacksQuorum.Store(true)
	requireCode(t, commit("removed"), kerr.UnknownMemberID)
	requireCode(t, commit("other"), kerr.CoordinatorNotAvailable)
	state.lacksQuorum.Store(false)
	requireCode(t, commit(joined.MemberID), nil)
}

// loss-3542.
func TestProducerWithoutAcksMovesOnlyIfAnotherGatewayMayServe(t *testing.T) {
	for _, test := range []struct {
		gatewayCount, unreachableCount int
		hasLeader, isCutOff            bool
	}{{1, 0, false, false}, {2, 0, false, false}, {3, 1, false, false}, {2, 1, true, false}, {2, 1, false, true}, {3, 2, false, true}} {
		member := servicetest.Member{Members: listMembers(service.RoleGateway, test.gatewayCount)}
		for i := range test.unreachableCount {
			member.Members[i+1].State = service.Suspect
		}
		if test.hasLeader {
			member.Status.Origin = new(service.LeaderIdentity)
		}
		s := &server{topology: topologyCache{inspector: member}}
		if s.isCutOff(time.Now().Add(time.Hour)) {
			t.Errorf("isCutOff is true before any wait for %+v", test)
		}
		if isCutOff := s.isCutOff(time.Now().Add(-service.DefaultTimeout)); isCutOff != test.isCutOff {
			t.Errorf("isCutOff is %t after the wait for %+v", isCutOff, test)
		}
	}
}
