package kafkagroup

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/quorlog/quorlog/internal/base/problem"
)

// moveConsumer makes a static consumer join at the member "b", so that the group of f is outdated.
func (f fixture) moveConsumer(first Sender) Sender {
	substitute := newFixture(f.t, f.config.Store, "b")
	return substitute.syncSender(<-substitute.startJoin(f.t.Context(), Sender{InstanceID: first.InstanceID}, nil))
}

func TestOutdatedGroupDoesNotFenceAStaticConsumer(t *testing.T) {
	for name, sendRequest := range map[string]func(fixture, Sender){
		"Heartbeat":    func(f fixture, moved Sender) { f.expectHeartbeat(moved, kerr.NotCoordinator) },
		"JoinGroup":    func(f fixture, moved Sender) { <-f.startJoin(f.t.Context(), moved, kerr.NotCoordinator) },
		"OffsetCommit": func(f fixture, moved Sender) { f.expectError(f.admitCommit(moved)(), kerr.NotCoordinator) },
		"SyncGroup": func(f fixture, moved Sender) {
			_, err := f.SyncGroup(f.t.Context(), moved, nil)
			f.expectError(err, kerr.NotCoordinator)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithGroup(t, func(f fixture, first Sender) {
				moved := f.moveConsumer(first)
				sendRequest(f, moved)
				f.expectHeartbeat(moved, kerr.UnknownMemberID)
				f.expectHeartbeat(f.syncSender(<-f.startJoin(f.t.Context(), Sender{InstanceID: first.InstanceID}, nil)), nil)
			})
		})
	}
}

func TestGroupWithUnknownClaimDoesNotFenceAStaticConsumer(t *testing.T) {
	runWithGroup(t, func(f fixture, first Sender) {
		moved := f.moveConsumer(first)
		f.config.Store.State = unreachableState{f.config.Store.State}
		f.expectHeartbeat(moved, problem.NoQuorum)
	})
}

func TestJoinDoesNotWaitForTheConsumersOfAnOutdatedGroup(t *testing.T) {
	runWithGroup(t, func(f fixture, first Sender) {
		f.moveConsumer(first)
		startTime := time.Now()
		<-f.startJoin(f.t.Context(), Sender{}, kerr.NotCoordinator)
		if <-f.startJoin(f.t.Context(), Sender{}, nil); time.Since(startTime) > 0 {
			f.t.Errorf("the join took %s, expected no wait", time.Since(startTime))
		}
	})
}

func TestOutdatedGroupIsNeitherDescribedNorListed(t *testing.T) {
	runWithGroup(t, func(f fixture, first Sender) {
		f.moveConsumer(first)
		if described, err := f.DescribeGroup(f.t.Context(), "g"); err != nil || len(described.Members) > 0 {
			f.t.Errorf("the group has %d consumers and the error %v, expected neither", len(described.Members), err)
		}
	})
	runWithGroup(t, func(f fixture, first Sender) {
		f.moveConsumer(first)
		if statesByName, err := f.ListGroupStates(f.t.Context(), nil); statesByName["g"] != string(statePreparing) {
			f.t.Errorf("the states are %v and the error is %v, expected %s", statesByName, err, statePreparing)
		}
	})
}
