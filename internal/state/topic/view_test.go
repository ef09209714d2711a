package topic_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/state/topic"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

// testMember is a registry with its link to the leader, and a log of two batches.
type testMember struct {
	*topic.Registry
	*servicetest.State
	service.Reader
	isPartitioned atomic.Bool
	callCount     atomic.Int64
	// changeIndex is that of the second batch.
	changeIndex event.Index
}

func newMember(state *servicetest.State) *testMember {
	member := &testMember{State: state}
	member.Registry = topic.NewRegistry(member, servicetest.NewLog(), member, servicetest.GetMaxFeatureLevel)
	return member
}

func (m *testMember) ListChanges(ctx context.Context, query logstate.ChangeQuery) ([]service.StateEntry, event.Index, error) {
	if m.callCount.Add(1); m.isPartitioned.Load() {
		<-ctx.Done()
		return nil, 0, problem.NoQuorum
	}
	return m.State.ListChanges(ctx, query)
}

func (m *testMember) Read(_ context.Context, request service.ReadRequest) (service.Page, error) {
	stored, err := event.NewAppend("id", "", event.Event{Topic: "scans"})
	draft := event.UnencodedBatch{Appends: []event.Append{stored}, TopicChangeIndex: event.Index(request.From) * m.changeIndex}
	batch := draft.Encode(event.CodecNone).AttachTo(event.LogPosition{EndOffset: request.From})
	return service.Page{Batches: []event.Batch{batch}, From: request.From, NextOffset: request.From + 1, EndOffset: 2}, err
}

func requireError(t *testing.T, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("the error is %v, expected %v", actual, expected)
	}
}

// runWithMembers gives test two members that both know the topic scans, with 3 partitions.
func runWithMembers(t *testing.T, test func(t *testing.T, admin, other *testMember)) {
	synctest.Test(t, func(t *testing.T) {
		state := servicetest.NewState(10)
		admin, other := newMember(state), newMember(state)
		_, _, err := admin.CreateTopic(t.Context(), service.Topic{Name: "scans", PartitionCount: 3})
		requireError(t, errors.Join(err, other.RefreshTopics(t.Context())), nil)
		test(t, admin, other)
		time.Sleep(service.DefaultTimeout) // A call without a leader ends.
	})
}

func TestEveryMemberKnowsAnAcknowledgedChange(t *testing.T) {
	runWithMembers(t, func(t *testing.T, admin, other *testMember) {
		_, err := admin.AddPartitions(t.Context(), "scans", 5)
		requireError(t, err, nil)
		if found, err := other.GetTopic(t.Context(), "scans"); found.PartitionCount != 5 {
			t.Fatalf("the other member has %+v with error %v, expected 5 partitions", found, err)
		}
		_, err = admin.DeleteTopic(t.Context(), "scans")
		requireError(t, err, nil)
		_, err = other.GetTopic(t.Context(), "scans")
		requireError(t, err, problem.NotFound)
	})
}

func TestNameOfADeletedTopicIsNotCreatedAgain(t *testing.T) {
	runWithMembers(t, func(t *testing.T, admin, other *testMember) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		_, err := admin.DeleteTopic(ctx, "scans")
		requireError(t, err, problem.OutcomeUnknown)
		_, err = newMember(admin.State).ResolveTopic(t.Context(), "scans")
		requireError(t, err, problem.InvalidRequest)
		// The retry of the deletion waits for all leases.
		_, err = admin.DeleteTopic(t.Context(), "scans")
		requireError(t, err, nil)
		_, _, err = other.CreateTopic(t.Context(), service.Topic{Name: "scans", PartitionCount: 3})
		requireError(t, err, problem.InvalidRequest)
		_, err = other.GetTopic(t.Context(), "scans")
		requireError(t, err, problem.NotFound)
	})
}

func TestBusyMemberCallsTheLeaderTwiceASecond(t *testing.T) {
	runWithMembers(t, func(t *testing.T, _, other *testMember) {
		other.callCount.Store(0)
		for range 1000 {
			time.Sleep(10 * time.Millisecond)
			if isCurrent, err := other.RenewTopics(t.Context()); !isCurrent {
				t.Fatalf("the view is not current; error %v", err)
			}
		}
		if synctest.Wait(); other.callCount.Load() != 20 {
			t.Errorf("the member made %d calls in 10 s, expected 20", other.callCount.Load())
		}
	})
}

func TestMemberWithoutALeaderServesOnlyUntilItsLogHasAnUnknownChange(t *testing.T) {
	for changeIndex, expected := range map[event.Index]error{0: nil, 1: nil, 2: problem.NoQuorum} {
		runWithMembers(t, func(t *testing.T, _, other *testMember) {
			other.changeIndex = changeIndex
			other.isPartitioned.Store(true)
			time.Sleep(time.Minute)
			_, err := other.ObserveReads().Read(t.Context(), service.ReadRequest{From: 0})
			requireError(t, err, nil)
			for _, expectedWait := range []time.Duration{1500 * time.Millisecond, 0} {
				startTime := time.Now()
				isCurrent, err := other.RenewTopics(t.Context())
				if requireError(t, err, expected); isCurrent || time.Since(startTime) != expectedWait {
					t.Errorf("isCurrent is %t after %s, expected false after %s", isCurrent, time.Since(startTime), expectedWait)
				}
			}
		})
	}
}

func TestBatchWithAnUnknownChangeEndsTheLease(t *testing.T) {
	runWithMembers(t, func(t *testing.T, admin, other *testMember) {
		var err error
		grown := service.Topic{PartitionCount: 3}.WithPartitionCount(5, 1)
		other.changeIndex, err = admin.WriteState(t.Context(), service.StateWrite{Key: logstate.TopicPrefix + "scans", Value: logstate.EncodeTopic(grown)})
		_, readError := other.ObserveReads().Read(t.Context(), service.ReadRequest{From: 1})
		_, renewalError := other.RenewTopics(t.Context())
		requireError(t, errors.Join(err, readError, renewalError), nil)
		if found, _ := other.PeekTopic("scans"); found.GetPartitionCountAt(0) != 3 || found.GetPartitionCountAt(1) != 5 || found.GetFirstOffset(2) != 0 || found.GetFirstOffset(3) != 1 {
			t.Errorf("the member has %+v, expected 3 partitions before offset 1, and then 5", found)
		}
	})
}

func TestTopicChangesNeedFeatureLevel4(t *testing.T) {
	log := servicetest.NewLog()
	registry := topic.NewRegistry(servicetest.NewState(10), log, log, func() wire.FeatureLevel { return wire.FeatureLevel3 })
	_, err := registry.ResolveTopic(t.Context(), "scans")
	requireError(t, err, nil)
	_, err = registry.DeleteTopic(t.Context(), "scans")
	requireError(t, err, problem.InvalidRequest)
	_, err = registry.AddPartitions(t.Context(), "scans", 20)
	requireError(t, err, problem.InvalidRequest)
}
