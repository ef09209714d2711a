package kafkagroup

import (
	"context"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"

	kafkastate "github.com/quorlog/quorlog/internal/api/kafka/state"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
)

type unreachableState struct{ kafkastate.State }

func (unreachableState) GetEntry(context.Context, string) (service.StateEntry, error) {
	return service.StateEntry{}, problem.NoQuorum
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
