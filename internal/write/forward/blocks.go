package forward

import (
	"cmp"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/memory/prefetch"
	"github.com/quorlog/quorlog/internal/write/admission"
	"github.com/quorlog/quorlog/internal/write/block"
)

// CanFormBlock reports whether FormBlocks has work.
func (f *Forwarder[Token]) CanFormBlock() bool {
	return len(f.peers.unsent) > 0 && f.route.isDirect() || f.queue.HasNext() && f.hasDestination()
}

func (f *Forwarder[Token]) hasDestination() bool { return f.route.exists() || f.IsRelayUsable() }

// IsStepFull reports whether FormBlocks should not wait for GetStepInterval, because a larger block would save nothing.
func (f *Forwarder[Token]) IsStepFull() bool {
	return max(f.queue.GetSendableBytes(), 0)+f.peers.unsentBytes >= fullStepBytes
}

// FormBlocks sends the appends of other members, and as many of this member's own as the window allows.
func (f *Forwarder[Token]) FormBlocks(now clock.Instant) {
	var current *sentBlock[Token]
	if f.route.isDirect() {
		for _, reference := range f.peers.unsent {
			if a := reference.getPending(); a != nil && now < a.deadline {
				current = f.addTransmission(now, current, a, false)
			}
		}
		f.peers.clearUnsent()
	}
	for f.hasDestination() {
		a := f.takeAppend(now)
		switch {
		case a == nil:
			f.peers.maxInFlightBytes = 0
			return
		case f.canRelay(a):
			current = f.addTransmission(now, current, a, true)
		case f.route.exists():
			current = f.addTransmission(now, current, a, false)
		default:
			f.queue.Park(&a.queueEntry) // The next route resends it.
		}
	}
}

// addTransmission adds a copy of a to current, or to a new block if it does not fit there, and returns that block.
func (f *Forwarder[Token]) addTransmission(now clock.Instant, current *sentBlock[Token], a *attempt[Token], isRelayed bool) *sentBlock[Token] {
	cost, window := a.getSize(), &f.queue.Window
	if current == nil || current.isRelayed != isRelayed || current.byteCount+cost > f.getMaxBlockBytes(a) {
		current = f.startBlock(now, isRelayed)
	}
	a.copyCount++
	a.unansweredCount++
	f.pending.setRelayed(a, isRelayed)
	f.settledCounts.UpdatePosition(&a.entry.ChainPosition)
	// Equal timeouts are encoded once.
	a.entry.Append.Timeout = a.getCopyTimeout(now).Truncate(time.Millisecond)

	sent := transmission[Token]{attemptReference: attemptReference[Token]{a, a.id}, number: a.copyCount, eventCount: int32(a.entry.Append.EventCount)}
	usedCredit := f.peers.maxInFlightBytes
	if !a.isForPeer {
		sent.windowBytes, usedCredit = int32(cost), f.queue.GetUsedCredit(&a.queueEntry)
		current.flight = window.AddBytes(now, cost)
	}
	if isRelayed {
		sent.fingerprint = f.authenticator.ComputeFingerprint(&a.entry)
	}
	f.sent.addTransmission(current, sent)
	current.byteCount, current.deadline = current.byteCount+cost, max(current.deadline, a.deadline)

	entries, formed := append(f.effects.entries, a.entry), &f.effects.Blocks[len(f.effects.Blocks)-1].Block
	f.effects.entries, formed.Entries = entries, entries[len(entries)-len(current.transmissions):]
	formed.InFlightBytes = max(formed.InFlightBytes, usedCredit)
	return current
}

func (f *Forwarder[Token]) getMaxBlockBytes(a *attempt[Token]) int {
	if a.isForPeer {
		return block.MaxBytes
	}
	return f.queue.Window.GetMaxBlockBytes()
}

func (f *Forwarder[Token]) startBlock(now clock.Instant, isRelayed bool) *sentBlock[Token] {
	started := f.sent.startBlock(now, isRelayed)
	send := BlockSend{Block: block.Block{FirstID: started.firstID}}
	if !isRelayed {
		send.Voter, send.Block.IsIndirect = f.route.voter, f.route.isIndirect
		f.pingAt = min(f.pingAt, now.Add(f.getBusyPingDelay()))
	} else if f.relay.bypassAt == clock.Never && f.relay.pingAt == clock.Never {
		f.relay.pingAt = now.Add(relayPingDelay)
	}
	f.effects.Blocks = append(f.effects.Blocks, send)
	return started
}

// ReceiveBlockReply handles voter's reply to appends, or its statement of the credit.
func (f *Forwarder[Token]) ReceiveBlockReply(now clock.Instant, voter string, reply *block.Reply) {
	isOnRoute := voter == f.route.voter
	if latency, isFirstAnswer := f.applyReply(now, reply, false); isFirstAnswer && reply.Runs[0].Outcome == block.Stored {
		f.routeLatency.Observe(latency)
	}
	if isOnRoute {
		f.queue.Window.SetCredit(reply.Credit)
	}
	if isOnRoute && len(reply.Runs) == 0 {
		f.finishDelayCheck(now)
	}
	f.recordContact(now, voter)
}

// applyReply returns the latency of the reply's first append. isFirstAnswer is false after its deferral, or a bypass of the relay.
func (f *Forwarder[Token]) applyReply(now clock.Instant, reply *block.Reply, isFromRelay bool) (latency time.Duration, isFirstAnswer bool) {
	var flight admission.Flight
	for i := range reply.Runs {
		run := &reply.Runs[i]
		parts := f.sent.findParts(run, isFromRelay)
		if len(parts) == 0 {
			continue
		}
		if isFromRelay && !f.isAuthentic(run, parts) {
			if f.relay.isResponsive || f.pending.relayedCount > 0 {
				f.bypassRelay(now)
			}
			continue
		}
		if first := &parts[0].transmissions[0]; i == 0 && !first.isAnswered {
			latency, isFirstAnswer = now.Sub(parts[0].block.sentAt), !first.isDeferred && (!isFromRelay || first.windowBytes > 0)
			// A member that lacks CPU time reads its replies late. A smaller window would only waste what it has already decoded.
			f.peers.transit = max(min(latency-reply.Residence, cmp.Or(reply.Transit, latency)), time.Microsecond)
		}
		if last := parts[len(parts)-1]; last.transmissions[0].windowBytes > 0 {
			flight = last.block.flight
		}
		f.applyRun(now, run, parts)
	}
	if isFirstAnswer && reply.Runs[0].Outcome == block.Stored {
		f.observeLatency(latency)
	}
	if flight.ByteCount > 0 {
		f.queue.ObserveReply(now)
		// A quick refusal shows a fast link, but more bytes in flight would only cost the leader more of them.
		if latency > 0 && (reply.Runs[0].Outcome != block.Failed || f.peers.transit >= lateRefusalTransit) {
			f.queue.Window.ObserveDelivery(now, flight, f.peers.transit)
		}
		// A relay that has just lost its leader has no credit to state.
		if isFromRelay && reply.Credit.ByteCount > 0 {
			f.queue.Window.SetCredit(reply.Credit)
		}
	}
	f.peers.transit = 0
	f.sent.removeAnswered()
	return latency, isFirstAnswer
}

func (f *Forwarder[Token]) applyRun(now clock.Instant, run *block.Run, parts []runPart[Token]) {
	isPassedOn, offset := f.passOnTaggedRun(now, run, parts), run.Offset
	for _, part := range parts {
		for i := range part.transmissions {
			if i%prefetch.GroupSize == 0 {
				prefetchAttempts(part.transmissions[i:min(i+prefetch.GroupSize, len(part.transmissions))])
			}
			sent := &part.transmissions[i]
			receipt := event.Receipt{Offset: offset, Count: int(sent.eventCount), Duplicate: run.Outcome == block.Duplicate}
			offset += event.Offset(sent.eventCount)
			if sent.isAnswered {
				continue
			}
			f.releaseTransmission(sent)
			if run.Outcome == block.Deferred {
				sent.isDeferred = true
			} else {
				f.sent.markAnswered(part.block, sent)
			}
			if a := sent.getPending(); a != nil {
				f.applyOutcome(now, a, copyReply{run: run, receipt: receipt, number: sent.number, isRelayed: part.block.isRelayed, isPassedOn: isPassedOn})
			}
		}
	}
}

func prefetchAttempts[Token any](transmissions []transmission[Token]) {
	for i := range transmissions {
		prefetch.LoadObject(transmissions[i].attempt)
	}
}

func (f *Forwarder[Token]) releaseTransmission(sent *transmission[Token]) {
	f.queue.Window.ReleaseBytes(int(sent.windowBytes))
	sent.windowBytes = 0
}

// releaseBlocks frees the window of the selected blocks. Their copies stay unanswered.
func (f *Forwarder[Token]) releaseBlocks(isSelected func(*sentBlock[Token]) bool) {
	for _, candidate := range f.sent.blocks {
		if isSelected(candidate) {
			for i := range candidate.transmissions {
				f.releaseTransmission(&candidate.transmissions[i])
			}
		}
	}
}

func (f *Forwarder[Token]) releaseRouteBlocks() {
	f.releaseBlocks(func(sent *sentBlock[Token]) bool { return !sent.isRelayed })
}

func (f *Forwarder[Token]) releaseRelayBlocks() {
	f.releaseBlocks(func(sent *sentBlock[Token]) bool { return sent.isRelayed })
}

// removeLostBlocks forgets the blocks whose replies will hardly come. Until then, expired appends stay in the window.
// A queue that is longer than the clients' timeout would otherwise sustain itself.
func (f *Forwarder[Token]) removeLostBlocks(now clock.Instant) {
	if now < f.sent.nextSweepAt {
		return
	}
	f.sent.nextSweepAt = now.Add(AnnouncementInterval / 2)
	isLost := func(sent *sentBlock[Token]) bool { return now.Sub(sent.deadline) >= lostBlockDelay }
	f.releaseBlocks(isLost)
	f.sent.removeBlocks(isLost)
}
