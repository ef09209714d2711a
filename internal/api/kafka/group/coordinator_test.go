package kafkagroup

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	kafkastate "github.com/quorlog/quorlog/internal/api/kafka/state"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

const sessionTimeout, rebalanceTimeout = 10 * time.Second, time.Minute

type fixture struct {
	*Coordinator
	t *testing.T
}

func newFixture(t *testing.T, store kafkastate.Store, candidates ...string) fixture {
	coordinator := NewCoordinator(Config{Name: candidates[0], Store: store, ListCandidates: func(string) []string { return candidates }})
	t.Cleanup(coordinator.Close)
	return fixture{coordinator, t}
}

// runWithGroup starts with a stable group of one consumer at the member "a".
func runWithGroup(t *testing.T, test func(f fixture, first Sender)) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, kafkastate.Store{State: servicetest.NewState(10), GetFeatureLevel: servicetest.GetMaxFeatureLevel}, "a")
		test(f, f.syncSender(<-f.startJoin(t.Context(), Sender{InstanceID: new("first")}, nil)))
	})
}

func (f fixture) expectError(actual, expected error) {
	f.t.Helper()
	if !errors.Is(actual, expected) {
		f.t.Errorf("the error is %v, expected %v", actual, expected)
	}
}

func (f fixture) startJoin(ctx context.Context, sender Sender, expected error) <-chan Sender {
	joined := make(chan Sender, 1)
	go func() {
		response, err := f.JoinGroup(ctx, Client{}, &kmsg.JoinGroupRequest{
			Group: "g", MemberID: sender.MemberID, InstanceID: sender.InstanceID, Protocols: []kmsg.JoinGroupRequestProtocol{{Name: "range"}},
			SessionTimeoutMillis: int32(sessionTimeout.Milliseconds()), RebalanceTimeoutMillis: int32(rebalanceTimeout.Milliseconds()),
		})
		if f.expectError(err, expected); err == nil {
			sender.GroupName, sender.MemberID, sender.Generation = "g", response.MemberID, response.Generation
		}
		joined <- sender
	}()
	synctest.Wait()
	return joined
}

func (f fixture) syncSender(sender Sender) Sender {
	_, err := f.SyncGroup(f.t.Context(), sender, nil)
	f.expectError(err, nil)
	return sender
}

func (f fixture) expectHeartbeat(sender Sender, expected error) {
	f.t.Helper()
	f.expectError(f.RecordHeartbeat(f.t.Context(), sender), expected)
}

// admitCommit returns the write that follows a commit's check.
func (f fixture) admitCommit(sender Sender) func() error {
	fence, err := f.GetCommitFence(f.t.Context(), sender)
	return func() error {
		if err == nil {
			_, err = f.config.Store.State.WriteState(f.t.Context(), service.StateWrite{Key: "cursor/g", Value: []byte{1}, Condition: fence})
		}
		return err
	}
}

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
			_, _ = f.SyncGroup(ctx, first, []kmsg.SyncGroupRequestGroupAssignment{{MemberID: second.MemberID, MemberAssignment: []byte("0")}})
		}()
		if assignment, err := f.SyncGroup(ctx, second, nil); string(assignment) != "0" {
			f.t.Errorf("the second consumer got the assignment %q and the error %v", assignment, err)
		}
		f.expectError(f.admitCommit(second)(), nil)
	})
}

func TestClaimKeepsOneCoordinatorAndFencesTheFormerOne(t *testing.T) {
	runWithGroup(t, func(f fixture, first Sender) {
		<-newFixture(f.t, f.config.Store, "b", "a").startJoin(f.t.Context(), Sender{}, kerr.NotCoordinator)
		f.expectHeartbeat(first, nil)
		successor := newFixture(f.t, f.config.Store, "b")
		second := successor.syncSender(<-successor.startJoin(f.t.Context(), Sender{}, nil))
		f.expectError(f.admitCommit(first)(), problem.VersionConflict)
		f.expectHeartbeat(first, kerr.NotCoordinator)
		f.expectError(successor.admitCommit(second)(), nil)
	})
}

func TestSilentConsumerIsRemovedAndTheEmptyGroupAcceptsOutsideCommits(t *testing.T) {
	runWithGroup(t, func(f fixture, first Sender) {
		outsider := Sender{GroupName: "g", Generation: -1}
		f.expectError(f.admitCommit(outsider)(), kerr.UnknownMemberID)
		time.Sleep(sessionTimeout + time.Second)
		f.expectHeartbeat(first, kerr.UnknownMemberID)
		f.expectError(f.admitCommit(outsider)(), nil)
		if claim, _ := f.config.Store.GetClaim(f.t.Context(), "g"); claim.CoordinatorName != "" || f.CountGroups() > 0 {
			f.t.Errorf("the empty group has the claim %+v, or is still in memory", claim)
		}
	})
}

func TestRebalanceDropsConsumersThatDoNotRejoinOrThatDisconnect(t *testing.T) {
	runWithGroup(t, func(f fixture, first Sender) {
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

func TestRestartedStaticConsumerFencesItsPredecessor(t *testing.T) {
	runWithGroup(t, func(f fixture, first Sender) {
		f.expectHeartbeat(f.syncSender(<-f.startJoin(f.t.Context(), Sender{InstanceID: first.InstanceID}, nil)), nil)
		f.expectHeartbeat(first, kerr.FencedInstanceID)
	})
}
