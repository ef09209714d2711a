package kafkagroup

import (
	"context"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	kafkastate "github.com/quorlog/quorlog/internal/api/kafka/state"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
)

type unreachableState struct{ kafkastate.State }

func (unreachableState) GetEntry(context.Context, string) (service.StateEntry, error) {
	return service.StateEntry{}, problem.NoQuorum
}

func (unreachableState) ListState(context.Context, string) ([]service.StateEntry, error) {
	return nil, problem.NoQuorum
}

func TestHeartbeatWithoutAQuorumFailsOnlyAtAPartitionedCoordinator(t *testing.T) {
	runWithGroup(t, func(f fixture, first Sender) {
		isPartitioned := false
		f.config.Store.State, f.config.IsPartitioned = unreachableState{f.config.Store.State}, func() bool { return isPartitioned }
		f.expectHeartbeat(first, nil)
		isPartitioned = true
		f.expectHeartbeat(first, kerr.NotCoordinator)
	})
}

func TestNoSessionExpiresWithoutAQuorum(t *testing.T) {
	runWithGroup(t, func(f fixture, first Sender) {
		state := f.config.Store.State
		// The mutex of the group orders these writes with the timers.
		f.visitGroups(func(*group) { f.config.Store.State = unreachableState{state} })
		time.Sleep(5*sessionTimeout + sessionTimeout/2)
		f.visitGroups(func(*group) { f.config.Store.State = state })
		f.expectHeartbeat(first, nil)
	})
}

func TestConsumerHasTimeForAHeartbeatAfterTheQuorumReturns(t *testing.T) {
	runWithGroup(t, func(f fixture, first Sender) {
		state := f.config.Store.State
		f.config.Store.State = unreachableState{state}
		time.Sleep(sessionTimeout - time.Second)
		f.reconcileGroups(f.t.Context())
		f.visitGroups(func(*group) { f.config.Store.State = state })
		time.Sleep(sessionTimeout / 2)
		f.expectHeartbeat(first, nil)
	})
}

func TestCoordinatorWithoutAQuorumNeitherAssignsNorFences(t *testing.T) {
	runWithGroup(t, func(f fixture, first Sender) {
		moved := newFixture(f.t, f.config.Store, "b").restartSender(first)
		f.config.Store.State = unreachableState{f.config.Store.State}
		f.expectHeartbeat(moved, problem.NoQuorum)
		<-f.startJoin(f.t.Context(), first, problem.NoQuorum)
		_, err := f.sendSync(first)
		f.expectError(err, problem.NoQuorum)
	})
}
