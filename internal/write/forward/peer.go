package forward

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/service/chain"
	"github.com/quorlog/quorlog/internal/write/block"
)

// A member passes on the appends of its peers: as a relay, or as a voter for a member that cannot reach the leader.
// They have passed their own member's queue and use its credit, so they join the next block. They go only to the
// leader itself, so that routes cannot form a cycle.

// peerAppends is the state of those appends.
type peerAppends[Token any] struct {
	unsent      []attemptReference[Token]
	unsentBytes int
	// maxInFlightBytes is the highest Block.InFlightBytes of a peer in this step.
	maxInFlightBytes int
	// transit is that of the reply that is being applied, or 0.
	transit time.Duration
}

func (p *peerAppends[Token]) addUnsent(a *attempt[Token]) {
	if !a.isAwaitingBlock {
		a.isAwaitingBlock = true
		p.unsent, p.unsentBytes = append(p.unsent, attemptReference[Token]{a, a.id}), p.unsentBytes+a.getSize()
	}
}

func (p *peerAppends[Token]) clearUnsent() {
	for _, reference := range p.unsent {
		if a := reference.getPending(); a != nil {
			a.isAwaitingBlock = false
		}
	}
	clear(p.unsent)
	p.unsent, p.unsentBytes = p.unsent[:0], 0
}

// SubmitPeerBlock takes the block of another member, and retains no Entry. sender gets the replies, and must be comparable.
//
// gateway names that member if this one is its relay, which holds the appends through a failover. It is empty
// for a block with IsIndirect, which is refused as NotLeader without a connection to the leader.
func (f *Forwarder[Token]) SubmitPeerBlock(now clock.Instant, gateway string, received *block.Block, sender block.Sender) {
	f.peers.maxInFlightBytes = max(f.peers.maxInFlightBytes, received.InFlightBytes)
	f.arrivals.observeAppends(now, len(received.Entries), true)
	for i := range received.Entries {
		a := f.pending.create(now, KindAppend, received.GetDeadline(&received.Entries[i], now))
		a.entry, a.isForPeer, a.peer, a.peerID = received.Entries[i], true, sender, received.FirstID+block.ID(i)
		a.entry.Origin, a.entry.Append.Frame = block.Origin{}, nil
		if gateway != "" {
			a.entry.Origin = block.Origin{Gateway: gateway, ID: a.peerID}
		}
		chain.DetachIfDependent(&a.entry.Append, a.entry.ChainPosition)
		if f.admitAttempt(now, a) {
			f.peers.addUnsent(a)
		}
	}
}

// passOnTaggedRun gives the gateway the whole run, because the tag covers all of it.
func (f *Forwarder[Token]) passOnTaggedRun(now clock.Instant, run *block.Run, parts []runPart[Token]) (isPassedOn bool) {
	if run.Tag == (block.Tag{}) {
		return false
	}
	var index block.ID
	for _, part := range parts {
		for i := range part.transmissions {
			if a := part.transmissions[i].getPending(); a != nil && a.entry.Origin.Gateway != "" {
				converted := *run
				converted.FirstID = a.peerID - index
				f.addPeerRun(now, a, converted)
				return true
			}
			index++
		}
	}
	return false
}

// addPeerRun counts a wait in this member as residence, so that the peer measures only the links.
func (f *Forwarder[Token]) addPeerRun(now clock.Instant, first *attempt[Token], run block.Run) {
	added := peerRun{sender: first.peer, run: run, residence: max(now.Sub(first.submittedAt)-f.peers.transit, 0)}
	// A gateway leaves a relay whose own link is slow. A member without the leader has no such choice, and must measure both links.
	if first.entry.Origin.Gateway != "" {
		added.transit = f.peers.transit
	}
	f.effects.PeerReplies.runs = append(f.effects.PeerReplies.runs, added)
}

func convertOutcome(id block.ID, outcome *Outcome) block.Run {
	run := block.Run{FirstID: id, Count: 1, Offset: outcome.Receipt.Offset, Problem: outcome.Problem}
	if outcome.Problem != nil {
		run.Outcome = block.Failed
	} else if outcome.Receipt.Duplicate {
		run.Outcome = block.Duplicate
	}
	return run
}

// PeerReplies is the runs for other members, with the leader's latest credit.
type PeerReplies struct {
	runs  []peerRun
	reply block.Reply
}

type peerRun struct {
	sender             block.Sender
	run                block.Run
	residence, transit time.Duration
}

// Deliver queues one reply for consecutive runs of a sender, and flushes the senders after the last.
func (p *PeerReplies) Deliver() {
	for runs := p.runs; len(runs) > 0; {
		sender := runs[0].sender
		p.reply.Runs, p.reply.Residence, p.reply.Transit = p.reply.Runs[:0], runs[0].residence, runs[0].transit
		for ; len(runs) > 0 && runs[0].sender == sender && len(p.reply.Runs) < block.MaxRunCount; runs = runs[1:] {
			p.reply.Runs = append(p.reply.Runs, runs[0].run)
		}
		sender.QueueReply(&p.reply)
	}
	for i := range p.runs {
		if i == 0 || p.runs[i].sender != p.runs[i-1].sender {
			p.runs[i].sender.FlushReplies()
		}
	}
}
