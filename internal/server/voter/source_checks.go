package voter

import (
	"context"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/net/transport"
)

// requireFence makes handler serve only once the other voters have accepted this voter's log.
// Until then the data directory may be another cluster's, or that of a copy of this one.
func (c *consensus) requireFence(handler transport.Handler) transport.Handler {
	return func(conn *transport.Conn) {
		if phase := c.getSummary().Phase; phase == raft.PhaseRestoring || phase == raft.PhaseVerified {
			handler(conn)
		}
	}
}

func (c *consensus) getCatchUpTarget() event.LogPosition {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.replica.GetCatchUpTarget()
}

// getPeerEndpoint returns where the voter id serves checkpoints.
func (c *consensus) getPeerEndpoint(id raft.VoterID) service.Endpoint {
	return c.listAssignments().GetEndpoint(int(id))
}

// verifyPeer returns nil if all that the voter id has committed is this cluster's. Its index, its
// replicated state and the start of its log are derived from that.
func (c *consensus) verifyPeer(ctx context.Context, id raft.VoterID) error {
	ctx, cancel := context.WithTimeout(ctx, sourceProofTimeout)
	defer cancel()
	return c.log.VerifySource(ctx, c.getPeerEndpoint(id), func(ctx context.Context, minIndex event.Index) (event.LogPosition, error) {
		// The peer may have heard of a commit first.
		ctx, cancel := context.WithTimeout(ctx, raft.PauseTimeout)
		defer cancel()
		for {
			if target := c.getCatchUpTarget(); target.Index >= minIndex || !notify.Sleep(ctx, raft.HeartbeatInterval) {
				return target, nil
			}
		}
	})
}
