package kafkagroup

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	kafkastate "github.com/quorlog/quorlog/internal/api/kafka/state"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

func TestRebalanceDeliversAssignmentsAndFencesTheOldGeneration(t *testing.T) {
	runWithGroup(t, func(f fixture, old Sender) {
		ctx := f.t.Context()
		joining := f.startJoin(ctx, Sender{}, nil)
		f.expectHeartbeat(old, kerr.RebalanceInProgress)
		f.expectError(f.admitCommit(old)(), nil)
		writeDelayedCommit := f.admitCommit(old)
		first, second := <-f.startJoin(ctx, old, nil), <-joining
		f.expectError(writeDelayedCommit(), problem.VersionConflict)
		f.expectError(f.admitCommit(old)(), kerr.IllegalGeneration)
		go func() {
			time.Sleep(time.Second)
			f.syncSender(first, first, second)
		}()
		f.expectAssignment(second, second)
		f.expectError(f.admitCommit(second)(), nil)
	})
}

func TestSilentConsumerIsRemovedAndTheEmptyGroupAcceptsOutsideCommits(t *testing.T) {
	runWithGroup(t, func(f fixture, first Sender) {
		outsider := Sender{GroupName: "g", Generation: -1}
		f.expectError(f.admitCommit(outsider)(), kerr.UnknownMemberID)
		time.Sleep(sessionTimeout + time.Second)
		f.expectHeartbeat(first, kerr.UnknownMemberID)
		f.expectError(f.admitCommit(outsider)(), nil)
		if entry, _ := f.config.Store.GetGroupEntry(f.t.Context(), "g"); entry.CoordinatorName != "" || f.CountGroups() > 0 {
			f.t.Errorf("the empty group has the entry %+v, or is still in memory", entry)
		}
	})
}

func TestRebalanceDropsConsumersThatDoNotRejoinOrThatDisconnect(t *testing.T) {
	runAtLevel(t, wire.MaxFeatureLevel, func(f fixture) {
		first := f.syncSender(<-f.startJoin(f.t.Context(), Sender{}, nil))
		connection, disconnect := context.WithCancel(f.t.Context())
		f.startJoin(connection, Sender{}, kerr.NotCoordinator)
		joining := f.startJoin(f.t.Context(), Sender{}, nil)
		disconnect()
		for range rebalanceTimeout / time.Second {
			f.expectHeartbeat(first, kerr.RebalanceInProgress)
			time.Sleep(time.Second)
		}
		f.expectHeartbeat(f.syncSender(<-joining), nil)
		if described, _ := f.DescribeGroup(f.t.Context(), "g"); len(described.Members) != 1 {
			f.t.Errorf("the group has %d consumers, expected 1", len(described.Members))
		}
	})
}

func TestJoinAndSyncCheckTheProtocol(t *testing.T) {
	runWithGroup(t, func(f fixture, first Sender) {
		request := f.newJoinRequest(Sender{})
		request.ProtocolType = "connect"
		_, err := f.JoinGroup(f.t.Context(), Client{}, request)
		f.expectError(err, kerr.InconsistentGroupProtocol)
		sync := &kmsg.SyncGroupRequest{Group: "g", Generation: first.Generation, MemberID: first.MemberID, Protocol: new("sticky")}
		_, err = f.SyncGroup(f.t.Context(), sync)
		f.expectError(err, kerr.InconsistentGroupProtocol)
		f.expectHeartbeat(first, nil)

		request.Group = "workers"
		_, err = f.JoinGroup(f.t.Context(), Client{}, request)
		f.expectError(err, nil)
		if summaries, _ := newFixture(f.t, f.config.Store, "b").ListGroups(f.t.Context(), nil); summaries["workers"].ProtocolType != "connect" {
			f.t.Errorf("the groups are %v, expected workers with the protocol type connect", summaries)
		}
	})
}

func TestLeaveAnswersEachMemberAndOutlastsTheCoordinator(t *testing.T) {
	runWithPair(t, func(f fixture, first, second Sender) {
		results, err := f.LeaveGroup(f.t.Context(), "g", []kmsg.LeaveGroupRequestMember{
			{MemberID: "former", InstanceID: first.InstanceID}, {InstanceID: new("absent")}, {InstanceID: second.InstanceID},
		})
		if expected := []error{kerr.FencedInstanceID, kerr.UnknownMemberID, nil}; !slices.Equal(results, expected) || err != nil {
			f.t.Errorf("the results are %v and the error is %v, expected %v", results, err, expected)
		}
		successor := f.killCoordinator("b")
		successor.expectHeartbeat(second, kerr.UnknownMemberID)
		successor.expectHeartbeat(first, kerr.RebalanceInProgress)
	})
}

func TestOversizedGroupGetsAnErrorThatClientsReport(t *testing.T) {
	runWithGroup(t, func(f fixture, first Sender) {
		request := f.newJoinRequest(Sender{})
		request.Protocols[0].Metadata = make([]byte, kafkastate.MaxMembershipBytes)
		_, err := f.JoinGroup(f.t.Context(), Client{}, request)
		f.expectError(err, kerr.GroupMaxSizeReached)
		f.expectHeartbeat(first, nil)
		full := newFixture(f.t, kafkastate.NewStore(servicetest.NewState(0), servicetest.GetMaxFeatureLevel), "a")
		<-full.startJoin(f.t.Context(), Sender{}, kerr.GroupMaxSizeReached)
	})
}
