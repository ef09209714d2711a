package voter

import (
	"context"
	"fmt"
	"strings"

	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/detect/pathcheck"
	"github.com/quorlog/quorlog/internal/net/transport"
)

// Frames of transport.ChannelRaft.
const (
	// framePathCheck has pathcheck.CheckBytes without meaning. The dialing side of lanePathCheck sends it.
	framePathCheck transport.Kind = 28
	// framePathCheckReply is empty, and answers it.
	framePathCheckReply transport.Kind = 29
)

// sendPathChecks returns when ctx ends or conn fails.
func sendPathChecks(ctx context.Context, conn *transport.Conn) {
	for isRunning := true; isRunning; {
		isRunning = conn.Send(framePathCheck, probePadding[:pathcheck.CheckBytes]) == nil && notify.Sleep(ctx, pathcheck.CheckInterval)
	}
}

// receivePathCheck processes a framePathCheck or a framePathCheckReply from voter id.
func (c *consensus) receivePathCheck(conn *transport.Conn, id raft.VoterID, kind transport.Kind) error {
	c.mutex.Lock()
	if kind == framePathCheckReply {
		defer c.mutex.Unlock()
		c.node.Paths.ObserveAcknowledgement(id)
		return nil
	}
	c.node.Paths.ObserveCheck(id)
	c.mutex.Unlock()
	return conn.Send(framePathCheckReply)
}

// addBlockedPathsLocked warns at both ends of a blocked path, because operators may not reach the faulty one.
func (c *consensus) addBlockedPathsLocked(status *service.Status) {
	var names []string
	for id, name := range c.listAssignments().ListNames() {
		if c.replica.IsPathBlocked(raft.VoterID(id)) {
			names = append(names, name)
		}
	}
	// No voter sends checks to a process that it does not accept.
	if len(names) == 0 || c.node.Summary.IsInert || c.mesh.isRenamedLocked() {
		return
	}
	warning := fmt.Sprintf("%s hears %s, but new connections or large packets between them fail; check the firewalls and the MTU",
		c.getName(c.self), strings.Join(names, ", "))
	if c.replica.IsBlockedFromMajority() {
		warning += fmt.Sprintf(". %s cannot exchange appends with a majority, and leads only if no other voter can", c.getName(c.self))
	}
	status.Warnings = append(status.Warnings, warning)
}
