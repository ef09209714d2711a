package uplink

import (
	"slices"
	"sync"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/write/block"
	"github.com/quorlog/quorlog/internal/write/forward"
)

// deferredWork is the part of the effects that runs after the mutex is released.
type deferredWork struct {
	effects forward.Effects[attemptToken]
	// blockConns has the connection of each block, or nil for localServer.
	blockConns  []*transport.Conn
	localServer *Server
	// localStep is nil unless a block goes to this voter's own Leader. isSending is true if one goes elsewhere.
	localStep *localStep
	isSending bool
	flushes   []*transport.Conn
	// releasesMemory is false if a copy of a finished append may still be read: by a local Leader, or by the goroutine that encodes an earlier step.
	releasesMemory bool
}

var deferredWorkPool = sync.Pool{New: func() any { return new(deferredWork) }}

// applyInput runs input under the mutex, and then performs the forwarder's effects.
func (c *Client) applyInput(input func(now clock.Instant)) {
	c.mutex.Lock()
	now := clock.Now()
	input(now)
	c.unlockAndPerform(now, c.requestStepLocked(now))
}

// unlockAndPerform first forms blocks if hasStep is set.
func (c *Client) unlockAndPerform(now clock.Instant, hasStep bool) {
	work := c.takeWorkLocked(now, hasStep)
	c.mutex.Unlock()
	if work != nil {
		c.performWork(work)
	}
}

// takeWorkLocked returns nil if the forwarder has no effects.
func (c *Client) takeWorkLocked(now clock.Instant, hasStep bool) *deferredWork {
	if hasStep {
		c.steps.lastStepAt = now
		c.forwarder.FormBlocks(now)
	}
	// A deadline that moves later leaves the timer alone, so that an append costs no timer operation.
	if deadline := c.forwarder.NextDeadline(); deadline < c.timerDeadline && c.timer != nil {
		c.timerDeadline = deadline
		c.timer.Reset(deadline.Sub(now))
	}
	if !c.forwarder.HasEffects() {
		return nil
	}
	work := deferredWorkPool.Get().(*deferredWork)
	c.forwarder.TakeEffects(&work.effects)
	c.addressBlocksLocked(now, work)
	c.queueMessagesLocked(now, work)
	return work
}

func (c *Client) performWork(work *deferredWork) {
	work.sendBlocks(localSender{c})
	if work.localStep != nil {
		c.localSteps.finishStep(work.localStep)
	}
	if work.isSending {
		c.finishSending()
	}
	c.refuseVersion3Conditions(work)
	work.flushAndComplete()
	deferredWorkPool.Put(work)
}

func (c *Client) addressBlocksLocked(now clock.Instant, work *deferredWork) {
	work.localServer, work.releasesMemory = c.localServer, c.localServer == nil && !c.steps.isSending
	for i := range work.effects.Blocks {
		send, conn := &work.effects.Blocks[i], c.relay.conn
		if c.localServer != nil && send.Voter == c.config.Dialer.Identity.Name {
			conn, send.Block.SendTime = nil, now
		} else if peer := c.peers[send.Voter]; peer != nil {
			conn, send.Block.SendTime = peer.conn, peer.clock.convertTime(now)
		}
		work.blockConns = append(work.blockConns, conn)
		if conn != nil || send.Block.IsIndirect {
			work.isSending, c.steps.isSending = true, true
		} else if work.localStep == nil {
			work.localStep = c.localSteps.addStep()
		}
	}
}

func (c *Client) queueMessagesLocked(now clock.Instant, work *deferredWork) {
	effects := &work.effects
	for i := range effects.Sends {
		conn := c.peers[effects.Sends[i].Voter].conn
		queueMessage(conn, kindRequest, encodeRequest, effects.Sends[i].Request)
		work.addFlush(conn)
	}
	if effects.PingsRelay {
		queueMessage(c.relay.conn, kindRelayPing, encodeInstant, now)
		work.addFlush(c.relay.conn)
	}
	if effects.ClosesRelay {
		c.relay.conn.Abort()
	}
	pingKind := kindPing
	if effects.ArePingsUrgent {
		pingKind = kindUrgentPing
	}
	for _, voter := range effects.Pings {
		conn := c.peers[voter].conn
		_ = conn.Queue(pingKind) // A ping that cannot be queued is unanswered, which ends the connection.
		work.addFlush(conn)
	}
	for _, voter := range effects.Redials {
		c.peers[voter].disconnect(errStalled)
	}
}

func (w *deferredWork) addFlush(conn *transport.Conn) {
	if !slices.Contains(w.flushes, conn) {
		w.flushes = append(w.flushes, conn)
	}
}

// sendBlocks leaves the compression of a gateway's blocks to its relay, which has more events to combine.
// On the leader's host it would only move the work.
func (w *deferredWork) sendBlocks(sender block.Sender) {
	for i, conn := range w.blockConns {
		switch send := &w.effects.Blocks[i]; {
		case conn == nil && send.Block.IsIndirect:
			w.localServer.submitBlock(&send.Block, sender)
		case conn == nil:
			w.localStep.submitFunctions = append(w.localStep.submitFunctions, w.localServer.prepareBlock(&send.Block, sender))
		default:
			queueBlock(conn, &send.Block, send.Voter != "" && !send.Block.IsIndirect && !conn.IsLocal())
			w.addFlush(conn)
		}
	}
}

func (w *deferredWork) flushAndComplete() {
	for _, conn := range w.flushes {
		conn.Flush()
	}
	w.effects.PeerReplies.Deliver()
	for i := range w.effects.Results {
		result := &w.effects.Results[i]
		if w.releasesMemory && result.Outcome.Problem == nil {
			result.Token.memory.Release()
		}
		result.Token.complete(result.Outcome)
	}
	w.effects.Reset()
	clear(w.flushes)
	clear(w.blockConns)
	w.flushes, w.blockConns, w.localServer, w.localStep, w.isSending = w.flushes[:0], w.blockConns[:0], nil, nil, false
}

func (c *Client) setLocalServer(server *Server) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.localServer = server
}
