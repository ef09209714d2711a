package voter

import (
	"github.com/quorlog/quorlog/internal/archive"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/server/member"
	"github.com/quorlog/quorlog/internal/state/tokenstore"
)

// startTokenStore returns a nil handler on a voter without credentials.
func startTokenStore(host *member.Host, c *consensus, image raft.DiskImage) (handler transport.Handler, stop func()) {
	if host.Identity.Authenticator == nil {
		return nil, func() {}
	}
	server := &tokenstore.Server{
		Authenticator: host.Identity.Authenticator, Confirmer: host.Uplink, State: host.State, Replica: c.state,
		GetFeatureLevel: host.Identity.FeatureLevel, DataDirectory: host.Config.DataDirectory, Logger: host.Config.Logger,
		HasIntactLog: (image.Committed.Index > 0 || len(image.Tail) > 0) && !image.State.HasLostData,
		Dialer:       host.Dialer, ListVoters: host.Uplink.ListVoters, VoterCount: c.voterCount,
		GetArchivedIndex: func() (event.Index, bool) {
			entries, _ := c.state.List(archive.StateKey)
			record, _ := archive.DecodeRecord(entries) // An invalid record proves nothing.
			return record.GetLast().End.Index, host.Config.Archive.IsEnabled() || len(entries) > 0
		},
		ListUncommittedBatches: func() (event.Index, []event.Batch) {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			return c.replica.ListUncommittedBatches()
		},
	}
	server.Authenticator.SetMajorityLookup(server.FindInMajority)
	server.LoadRevocations()
	return server.ServeConn, member.StartComponent(server.Run)
}
