package kafkagroup

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	kafkastate "github.com/quorlog/quorlog/internal/api/kafka/state"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

const sessionTimeout, rebalanceTimeout = 10 * time.Second, time.Minute

type fixture struct {
	*Coordinator
	t *testing.T
	// subscription and joinVersion apply to each JoinGroup.
	subscription kmsg.ConsumerMemberMetadata
	joinVersion  int16
}

// newFixture is the first of candidates.
func newFixture(t *testing.T, store kafkastate.Store, candidates ...string) fixture {
	coordinator := NewCoordinator(Config{
		Name: candidates[0], Store: store, ListCandidates: func(string) []string { return candidates }, Logger: slog.New(slog.DiscardHandler),
	})
	t.Cleanup(func() {
		coordinator.UnloadGroups()
		time.Sleep(timeoutGracePeriod)
	})
	return fixture{Coordinator: coordinator, t: t, subscription: kmsg.ConsumerMemberMetadata{Version: 1, Topics: []string{"scans"}}}
}

// runAtLevel starts without a group at the member "a".
func runAtLevel(t *testing.T, level wire.FeatureLevel, test func(f fixture)) {
	synctest.Test(t, func(t *testing.T) {
		test(newFixture(t, kafkastate.NewStore(servicetest.NewState(10), func() wire.FeatureLevel { return level }), "a"))
	})
}

// runWithGroup starts with a stable group of one static consumer.
func runWithGroup(t *testing.T, test func(f fixture, first Sender)) {
	runAtLevel(t, wire.MaxFeatureLevel, func(f fixture) { test(f, f.restartSender(Sender{InstanceID: new("first")})) })
}

// runWithPair starts with a stable group of two static consumers, which have assignments.
func runWithPair(t *testing.T, test func(f fixture, first, second Sender)) {
	runWithGroup(t, func(f fixture, first Sender) {
		joining := f.startJoin(f.t.Context(), Sender{InstanceID: new("second")}, nil)
		first, second := <-f.startJoin(f.t.Context(), first, nil), <-joining
		test(f, f.syncSender(first, first, second), second)
	})
}

func (f fixture) killCoordinator(successorName string) fixture {
	f.UnloadGroups()
	return newFixture(f.t, f.config.Store, successorName)
}

func (f fixture) expectError(actual, expected error) {
	f.t.Helper()
	if !errors.Is(actual, expected) {
		f.t.Errorf("the error is %v, expected %v", actual, expected)
	}
}

func (f fixture) newJoinRequest(sender Sender) *kmsg.JoinGroupRequest {
	return &kmsg.JoinGroupRequest{
		Version: f.joinVersion, Group: "g", MemberID: sender.MemberID, InstanceID: sender.InstanceID, ProtocolType: ConsumerProtocolType,
		Protocols:            []kmsg.JoinGroupRequestProtocol{{Name: "range", Metadata: f.subscription.AppendTo(nil)}},
		SessionTimeoutMillis: int32(sessionTimeout.Milliseconds()), RebalanceTimeoutMillis: int32(rebalanceTimeout.Milliseconds()),
	}
}

func (f fixture) startJoin(ctx context.Context, sender Sender, expected error) <-chan Sender {
	joined := make(chan Sender, 1)
	go func() {
		response, err := f.JoinGroup(ctx, Client{}, f.newJoinRequest(sender))
		if f.expectError(err, expected); err == nil {
			sender.GroupName, sender.MemberID, sender.Generation = "g", response.MemberID, response.Generation
		}
		joined <- sender
	}()
	synctest.Wait()
	return joined
}

// restartSender joins as a new process of a static consumer.
func (f fixture) restartSender(sender Sender) Sender {
	return f.syncSender(<-f.startJoin(f.t.Context(), Sender{InstanceID: sender.InstanceID}, nil))
}

// sendSync assigns its member ID to each of assignees.
func (f fixture) sendSync(sender Sender, assignees ...Sender) (assignment string, err error) {
	request := &kmsg.SyncGroupRequest{Group: "g", Generation: sender.Generation, MemberID: sender.MemberID, InstanceID: sender.InstanceID}
	for _, assignee := range assignees {
		request.GroupAssignment = append(request.GroupAssignment, kmsg.SyncGroupRequestGroupAssignment{
			MemberID: assignee.MemberID, MemberAssignment: []byte(assignee.MemberID),
		})
	}
	response, err := f.SyncGroup(f.t.Context(), request)
	if err != nil {
		return "", err
	}
	return string(response.MemberAssignment), nil
}

func (f fixture) syncSender(sender Sender, assignees ...Sender) Sender {
	f.t.Helper()
	_, err := f.sendSync(sender, assignees...)
	f.expectError(err, nil)
	return sender
}

func (f fixture) expectAssignment(sender, assignee Sender) {
	f.t.Helper()
	if assignment, err := f.sendSync(sender); assignment != assignee.MemberID {
		f.t.Errorf("the assignment is %q and the error is %v, expected %q", assignment, err, assignee.MemberID)
	}
}

func (f fixture) expectHeartbeat(sender Sender, expected error) {
	f.t.Helper()
	f.expectError(f.RecordHeartbeat(f.t.Context(), sender), expected)
}

// admitCommit returns the write that follows a commit's check.
func (f fixture) admitCommit(sender Sender) func() error {
	fence, err := f.GetCommitFence(f.t.Context(), sender, event.StateCondition{})
	return func() error {
		if err == nil {
			_, err = f.config.Store.State.WriteState(f.t.Context(), service.StateWrite{Key: "cursor/g", Value: []byte{1}, Condition: fence})
		}
		return err
	}
}

// expectState checks the listing, the description, and that only an empty group accepts a commit from outside.
func (f fixture) expectState(expected state) {
	f.t.Helper()
	summaries, listError := f.ListGroups(f.t.Context(), []string{"g"})
	described, describeError := f.DescribeGroup(f.t.Context(), "g")
	if err := errors.Join(listError, describeError); summaries["g"].State != string(expected) || described.State != string(expected) || err != nil {
		f.t.Errorf("the group is listed as %q and described as %q, with the error %v; expected %q", summaries["g"].State, described.State, err, expected)
	}
	var expectedError error
	if expected != stateEmpty {
		expectedError = kerr.UnknownMemberID
	}
	f.expectError(f.admitCommit(Sender{GroupName: "g", Generation: -1})(), expectedError)
}

// The first use of the store's compressor and decompressor creates channels, which must belong to no bubble.
func TestMain(m *testing.M) {
	store := kafkastate.NewStore(servicetest.NewState(1), servicetest.GetMaxFeatureLevel)
	entry, _ := store.GetGroupEntry(context.Background(), "g")
	_, _ = store.ReplaceGroup(context.Background(), entry, kafkastate.Membership{})
	_, _, _ = store.GetGroup(context.Background(), "g")
	m.Run()
}
