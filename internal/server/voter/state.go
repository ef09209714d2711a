package voter

import (
	"cmp"
	"context"
	"fmt"
	"time"

	kafkastate "github.com/quorlog/quorlog/internal/api/kafka/state"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// archivedStateTimeout bounds one attempt to take the replicated state from the archive.
const archivedStateTimeout = time.Minute

func (t *tieredLog) openState() *logstate.Replica {
	return logstate.OpenReplica(logstate.Config{
		FS: vfs.OS, DataDirectory: t.host.Config.DataDirectory, GetClusterID: t.host.Identity.ClusterID,
		Log: t.consensus.log, GetLogBase: t.Base, FetchArchivedState: t.fetchArchivedState, Logger: t.host.Config.Logger,
		ReservedBytes: t.store.GetReservedBytes(),
		FetchSnapshot: func(ctx context.Context) (*logstate.Machine, error) { return t.host.State.FetchSnapshot(ctx) },
	})
}

// fetchArchivedState implements logstate.Config.FetchArchivedState.
func (t *tieredLog) fetchArchivedState(ctx context.Context, appliedIndex event.Index) (*logstate.Machine, error) {
	if t.archiver == nil {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, archivedStateTimeout)
	defer cancel()
	archived, err := t.archiver.ReadStateBeyondTrim(ctx, appliedIndex, t.consensus.log.LogPosition().Index)
	if archived == nil {
		return nil, err
	}
	// The manifest may be that of a copy of this cluster.
	if committed, err := t.consensus.log.AwaitLogPosition(ctx, archived.LogPosition().Index); err != nil || committed != archived.LogPosition() {
		return nil, cmp.Or(err, fmt.Errorf("the archive's checkpoint at batch %d is of another log", committed.Index))
	}
	return archived, nil
}

// findKafkaSequenceStart is sequencer.Sequencer.FindKafkaSequenceStart.
func (c *consensus) findKafkaSequenceStart(producerName string) (start int64, appliedIndex event.Index) {
	view := c.state.GetConditionView()
	if view == nil {
		return 0, 0
	}
	entry, _ := view.GetEntry(kafkastate.GetProducerEntryKey(producerName))
	return kafkastate.GetSequenceStart(entry), view.AppliedIndex
}

// CallState implements logstate.Caller.
func (l leaderService) CallState(ctx context.Context, request []byte) ([]byte, error) {
	c := l.consensus
	if len(request) > 0 && request[0] == logstate.OperationAssignVoter {
		return c.assigner.serveCall(request[1:])
	}
	if len(request) > 0 && (request[0] == logstate.OperationGrantPermits || request[0] == logstate.OperationReportUsage) {
		return c.serveQuotaCall(request)
	}
	return logstate.Server{Replica: c.state, Confirmer: l, Submit: c.submitWithinReserve}.CallState(ctx, request)
}
