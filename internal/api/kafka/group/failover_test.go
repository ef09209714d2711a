package kafkagroup

import (
	"context"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/wire"
)

func TestNextCoordinatorKeepsTheGenerationAndTheAssignments(t *testing.T) {
	for _, successorName := range []string{"a", "b"} {
		runWithPair(t, func(f fixture, first, second Sender) {
			successor := f.killCoordinator(successorName)
			successor.expectState(stateStable)
			// Some clients join again after any error.
			if rejoined := <-successor.startJoin(f.t.Context(), second, nil); rejoined != second {
				f.t.Errorf("the consumer rejoined as %+v, expected %+v", rejoined, second)
			}
			for _, sender := range []Sender{first, second} {
				successor.expectHeartbeat(sender, nil)
				successor.expectAssignment(sender, sender)
				f.expectError(successor.admitCommit(sender)(), nil)
			}
		})
	}
}

func TestCoordinatorThatStopsDuringARebalanceKeepsItsConsumers(t *testing.T) {
	runWithPair(t, func(f fixture, first, second Sender) {
		connection, disconnect := context.WithCancel(f.t.Context())
		interrupted := f.startJoin(connection, first, kerr.NotCoordinator)
		disconnect()
		<-interrupted
		successor := f.killCoordinator("b")
		joining := successor.startJoin(f.t.Context(), first, nil)
		f.expectError(successor.admitCommit(second)(), nil)
		second, first = <-successor.startJoin(f.t.Context(), second, nil), <-joining

		third := successor.killCoordinator("c")
		third.expectState(stateCompleting)
		third.syncSender(first, first, second)
		third.expectAssignment(second, second)
	})
}

func TestEntryKeepsOneCoordinatorAndFencesTheFormerOne(t *testing.T) {
	runWithGroup(t, func(f fixture, first Sender) {
		ctx := f.t.Context()
		<-newFixture(f.t, f.config.Store, "b", "a").startJoin(ctx, Sender{}, kerr.NotCoordinator)
		f.expectHeartbeat(first, nil)
		fence, _ := f.GetCommitFence(ctx, first, event.StateCondition{})
		successor := newFixture(f.t, f.config.Store, "b")
		successor.expectHeartbeat(first, nil)
		f.config.ListCandidates = func(string) []string { return []string{"a", "b"} }
		f.expectError(f.admitCommit(first)(), problem.VersionConflict)
		_, err := f.GetCommitFence(ctx, first, fence)
		f.expectError(err, kerr.NotCoordinator)
		f.expectHeartbeat(first, kerr.NotCoordinator)
		f.expectError(successor.admitCommit(first)(), nil)
	})
}

func TestFormerCoordinatorRemovesNoConsumer(t *testing.T) {
	runWithGroup(t, func(f fixture, first Sender) {
		successor := newFixture(f.t, f.config.Store, "b")
		for range 3 * sessionTimeout / time.Second {
			successor.expectHeartbeat(first, nil)
			time.Sleep(time.Second)
		}
		successor.expectState(stateStable)
	})
}

// The group returns to "a", which still has it in memory, after its static consumer has restarted at "b".
func TestOutdatedGroupAnswersNoRequest(t *testing.T) {
	for name, sendRequests := range map[string]func(f fixture, former, moved Sender){
		"Heartbeat":    func(f fixture, _, moved Sender) { f.expectHeartbeat(moved, nil) },
		"JoinGroup":    func(f fixture, former, _ Sender) { <-f.startJoin(f.t.Context(), former, kerr.FencedInstanceID) },
		"OffsetCommit": func(f fixture, _, moved Sender) { f.expectError(f.admitCommit(moved)(), nil) },
		"SyncGroup": func(f fixture, former, _ Sender) {
			_, err := f.sendSync(former)
			f.expectError(err, kerr.FencedInstanceID)
		},
		"LeaveGroup": func(f fixture, former, _ Sender) {
			results, _ := f.LeaveGroup(f.t.Context(), "g", []kmsg.LeaveGroupRequestMember{{MemberID: former.MemberID}})
			f.expectError(results[0], kerr.UnknownMemberID)
		},
		"DescribeGroups": func(f fixture, _, moved Sender) {
			if described, err := f.DescribeGroup(f.t.Context(), "g"); err != nil || described.Members[0].MemberID != moved.MemberID {
				f.t.Errorf("the group is %+v and the error is %v, expected the member %s", described, err, moved.MemberID)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithGroup(t, func(f fixture, former Sender) {
				moved := newFixture(f.t, f.config.Store, "b").restartSender(former)
				sendRequests(f, former, moved)
				f.expectHeartbeat(moved, nil)
				f.expectHeartbeat(former, kerr.FencedInstanceID)
			})
		})
	}
}

func TestGroupThatEndedWithItsCoordinatorExpires(t *testing.T) {
	runWithGroup(t, func(f fixture, _ Sender) {
		go f.killCoordinator("b").RunReconciliation(f.t.Context())
		for _, expectedName := range []string{"b", ""} {
			time.Sleep(sessionTimeout)
			if entry, _ := f.config.Store.GetGroupEntry(f.t.Context(), "g"); entry.CoordinatorName != expectedName {
				f.t.Errorf("the entry is %+v, expected the coordinator %q", entry, expectedName)
			}
		}
	})
}

func TestEntryOfRunningGroupDoesNotExpire(t *testing.T) {
	for _, level := range []wire.FeatureLevel{wire.FeatureLevel3, wire.FeatureLevel4} {
		runAtLevel(t, level, func(f fixture) {
			first := f.restartSender(Sender{})
			go f.RunReconciliation(f.t.Context())
			go newFixture(f.t, f.config.Store, "b", "a").RunReconciliation(f.t.Context())
			for range 2 * rebalanceTimeout / time.Second {
				time.Sleep(time.Second)
				f.expectHeartbeat(first, nil)
			}
			f.expectState(stateStable)
		})
	}
}

func TestGroupWithoutStoredMembersIsEmptyOnlyAfterTheRejoinTimeout(t *testing.T) {
	for _, joinCount := range []int{0, 3} {
		runAtLevel(t, wire.FeatureLevel3, func(f fixture) {
			const joinInterval = (sessionTimeout + rebalanceTimeout) / 3
			first := f.restartSender(Sender{})
			successor := f.killCoordinator("b")
			successor.expectHeartbeat(first, kerr.UnknownMemberID)
			for index := range 3 {
				if index < joinCount {
					_, err := successor.LeaveGroup(f.t.Context(), "g", []kmsg.LeaveGroupRequestMember{{MemberID: successor.restartSender(Sender{}).MemberID}})
					f.expectError(err, nil)
				}
				time.Sleep(joinInterval)
				successor.expectState(statePreparing)
			}
			time.Sleep(time.Second)
			successor.expectState(stateEmpty)
		})
	}
}

func TestRunningGroupIsStoredWhenTheFeatureLevelRises(t *testing.T) {
	runAtLevel(t, wire.FeatureLevel3, func(f fixture) {
		first := <-f.startJoin(f.t.Context(), Sender{}, nil)
		f.syncSender(first, first)
		f.config.Store.GetFeatureLevel = func() wire.FeatureLevel { return wire.FeatureLevel4 }
		f.reconcileGroups(f.t.Context())
		// This successor has not learned the level yet.
		f.config.Store.GetFeatureLevel = func() wire.FeatureLevel { return wire.FeatureLevel3 }
		successor := f.killCoordinator("b")
		successor.expectHeartbeat(first, nil)
		successor.killCoordinator("c").expectAssignment(first, first)
	})
}
