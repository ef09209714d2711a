package kafkagroup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	mathrand "math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	kafkastate "github.com/quorlog/quorlog/internal/api/kafka/state"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

// unreliableState loses some writes, and the results of others.
type unreliableState struct{ kafkastate.State }

func (s unreliableState) WriteState(ctx context.Context, write service.StateWrite) (version event.Index, err error) {
	runtime.Gosched()
	outcome := mathrand.IntN(20)
	if outcome != 0 {
		version, err = s.State.WriteState(ctx, write)
	}
	if runtime.Gosched(); outcome <= 1 {
		return 0, problem.OutcomeUnknown
	}
	return version, err
}

// randomGroup has coordinators that each take themselves for the only candidate, and consumers that change between them.
type randomGroup struct {
	t            *testing.T
	state        kafkastate.State
	coordinators []*Coordinator
	// assignmentsByGeneration has the first assignment that any consumer got. A leader gives all consumers the same random one.
	assignmentsByGeneration sync.Map
	learnedGeneration       atomic.Int32
	commitCount             atomic.Int32
}

// runSession joins, and commits until an error or a random end. It returns the member ID for the next call.
func (r *randomGroup) runSession(ctx context.Context, sender Sender) (memberID string, err error) {
	selectCoordinator := func() *Coordinator { return r.coordinators[max(mathrand.IntN(20)-20+len(r.coordinators), 0)] }
	joined, err := selectCoordinator().JoinGroup(ctx, Client{}, &kmsg.JoinGroupRequest{
		Group: "g", MemberID: sender.MemberID, InstanceID: sender.InstanceID, SessionTimeoutMillis: int32(maxSessionTimeout.Milliseconds()),
		Protocols: []kmsg.JoinGroupRequestProtocol{{Name: "range"}},
	})
	if err != nil {
		return sender.MemberID, err
	}
	sender.MemberID, sender.Generation = joined.MemberID, joined.Generation
	request, assignment := &kmsg.SyncGroupRequest{Group: "g", Generation: sender.Generation, MemberID: sender.MemberID}, []byte(rand.Text())
	for _, member := range joined.Members {
		request.GroupAssignment = append(request.GroupAssignment, kmsg.SyncGroupRequestGroupAssignment{MemberID: member.MemberID, MemberAssignment: assignment})
	}
	synced, err := selectCoordinator().SyncGroup(ctx, request)
	if err != nil {
		return sender.MemberID, err
	}
	if first, _ := r.assignmentsByGeneration.LoadOrStore(sender.Generation, string(synced.MemberAssignment)); first != string(synced.MemberAssignment) {
		r.t.Errorf("generation %d has the assignments %q and %q", sender.Generation, first, synced.MemberAssignment)
	}
	r.learnedGeneration.Store(sender.Generation)
	for err == nil && mathrand.IntN(10) > 0 {
		var fence event.StateCondition
		if fence, err = selectCoordinator().GetCommitFence(ctx, sender, fence); err != nil {
			break
		}
		runtime.Gosched()
		learned := r.learnedGeneration.Load()
		if _, err := r.state.WriteState(ctx, service.StateWrite{Key: "cursor/g", Condition: fence}); err == nil {
			if r.commitCount.Add(1); learned > sender.Generation {
				r.t.Errorf("a commit of generation %d took effect after a consumer had started generation %d", sender.Generation, learned)
			}
		}
		err = selectCoordinator().RecordHeartbeat(ctx, sender)
	}
	return sender.MemberID, err
}

func TestCompetingCoordinatorsAgreeOnAssignmentsAndLoseNoConsumer(t *testing.T) {
	const coordinatorCount, consumerCount, minCommitCount = 3, 4, 500
	r := &randomGroup{t: t, state: servicetest.NewState(10)}
	for index := range coordinatorCount {
		name := fmt.Sprint(index)
		r.coordinators = append(r.coordinators, NewCoordinator(Config{
			Name: name, Store: kafkastate.NewStore(unreliableState{r.state}, servicetest.GetMaxFeatureLevel),
			ListCandidates: func(string) []string { return []string{name} }, Logger: slog.New(slog.DiscardHandler),
		}))
		defer r.coordinators[index].UnloadGroups()
	}
	ctx, cancel := context.WithCancel(t.Context())
	var consumers sync.WaitGroup
	for index := range consumerCount {
		consumers.Go(func() {
			for sender := (Sender{GroupName: "g", InstanceID: new(fmt.Sprint(index))}); ctx.Err() == nil; {
				// A request times out while it waits at a coordinator that the other consumers have left.
				sessionCtx, endSession := context.WithTimeout(ctx, 5*time.Millisecond)
				memberID, err := r.runSession(sessionCtx, sender)
				if endSession(); errors.Is(err, kerr.UnknownMemberID) || errors.Is(err, kerr.FencedInstanceID) {
					t.Errorf("consumer %d lost its member ID: %v", index, err)
				}
				if sender.MemberID = memberID; mathrand.IntN(30) == 0 {
					sender.MemberID = "" // The consumer restarts.
				}
				if r.commitCount.Load() >= minCommitCount && r.learnedGeneration.Load() >= 50 || t.Failed() {
					cancel()
				}
			}
		})
	}
	consumers.Wait()
	cancel()
}
