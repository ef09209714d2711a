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
func (d *dispatcher) applyInput(input func(now clock.Instant)) {
	d.mutex.Lock()
	now := clock.Now()
	input(now)
	d.unlockAndPerform(now, d.requestStepLocked(now))
}

// unlockAndPerform first forms blocks if hasStep is set.
func (d *dispatcher) unlockAndPerform(now clock.Instant, hasStep bool) {
	work := d.takeWorkLocked(now, hasStep)
	d.mutex.Unlock()
	if work != nil {
		d.performWork(work)
	}
}

// takeWorkLocked returns nil if the forwarder has no effects.
func (d *dispatcher) takeWorkLocked(now clock.Instant, hasStep bool) *deferredWork {
	if hasStep {
		d.steps.lastStepAt = now
		d.forwarder.FormBlocks(now)
	}
	// A deadline that moves later leaves the timer alone, so that an append costs no timer operation.
	if deadline := d.forwarder.NextDeadline(); deadline < d.timerDeadline && d.timer != nil {
		d.timerDeadline = deadline
		d.timer.Reset(deadline.Sub(now))
	}
	if !d.forwarder.HasEffects() {
		return nil
	}
	work := deferredWorkPool.Get().(*deferredWork)
	d.forwarder.TakeEffects(&work.effects)
	d.addressBlocksLocked(now, work)
	d.queueMessagesLocked(now, work)
	return work
}

func (d *dispatcher) performWork(work *deferredWork) {
	work.sendBlocks(localSender{d})
	if work.localStep != nil {
		d.localSteps.finishStep(work.localStep)
	}
	d.refuseVersion3Conditions(work)
	// From here on, another goroutine may release the payloads of the blocks.
	if work.isSending {
		d.finishSending()
	}
	work.flushAndComplete()
	deferredWorkPool.Put(work)
}

func (d *dispatcher) addressBlocksLocked(now clock.Instant, work *deferredWork) {
	work.localServer, work.releasesMemory = d.localServer, d.localServer == nil && !d.steps.isSending
	for i := range work.effects.Blocks {
		send, conn := &work.effects.Blocks[i], d.relayConn
		if d.localServer != nil && send.Voter == d.memberName {
			conn, send.Block.SendTime = nil, now
		} else if peer := d.peers[send.Voter]; peer != nil {
			conn, send.Block.SendTime = peer.conn, peer.clock.convertTime(now)
		}
		work.blockConns = append(work.blockConns, conn)
		if conn != nil || send.Block.IsIndirect {
			work.isSending, d.steps.isSending = true, true
		} else if work.localStep == nil {
			work.localStep = d.localSteps.addStep()
		}
	}
}

func (d *dispatcher) queueMessagesLocked(now clock.Instant, work *deferredWork) {
	effects := &work.effects
	for i := range effects.Sends {
		conn := d.peers[effects.Sends[i].Voter].conn
		queueMessage(conn, kindRequest, encodeRequest, effects.Sends[i].Request)
		work.addFlush(conn)
	}
	if effects.PingsRelay {
		queueMessage(d.relayConn, kindRelayPing, encodeInstant, now)
		work.addFlush(d.relayConn)
	}
	if effects.ClosesRelay {
		d.relayConn.Abort()
	}
	pingKind := kindPing
	if effects.ArePingsUrgent {
		pingKind = kindUrgentPing
	}
	for _, voter := range effects.Pings {
		conn := d.peers[voter].conn
		_ = conn.Queue(pingKind) // A ping that cannot be queued is unanswered, which ends the connection.
		work.addFlush(conn)
	}
	for _, voter := range effects.Redials {
		d.peers[voter].disconnect(errStalled)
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
		if w.releasesMemory {
			result.Token.memory.Release()
		}
		result.Token.complete(result.Outcome)
	}
	w.effects.Reset()
	clear(w.flushes)
	clear(w.blockConns)
	w.flushes, w.blockConns, w.localServer, w.localStep, w.isSending = w.flushes[:0], w.blockConns[:0], nil, nil, false
}

func (d *dispatcher) setLocalServer(server *Server) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.localServer = server
}
