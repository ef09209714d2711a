package voter

import (
	"context"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/server/member"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

func openState(host *member.Host, log logstate.Log, getLogBase func() event.LogPosition) *logstate.Replica {
	return logstate.OpenReplica(logstate.Config{
		FS: vfs.OS, DataDirectory: host.Config.DataDirectory, GetClusterID: host.Identity.ClusterID,
		Log: log, GetLogBase: getLogBase, FetchSnapshot: host.State.FetchSnapshot, Logger: host.Config.Logger,
	})
}

// CallState implements logstate.Caller.
func (l leaderService) CallState(ctx context.Context, request []byte) ([]byte, error) {
	c := l.consensus
	if len(request) > 0 && request[0] == logstate.OperationAssignVoter {
		return c.assigner.serveCall(request[1:])
	}
	return logstate.Server{Replica: c.state, Confirmer: l, Submit: c.pipeline.SubmitControlRecord}.CallState(ctx, request)
}
