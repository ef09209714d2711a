package raft

import (
	"cmp"
	"crypto/sha256"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// bootstrap forms a new cluster, which requires every voter to be new:
//
//  1. Each voter draws a fresh nonce, learns the others', and proposes their hash as the cluster ID.
//  2. Once all propose the same ID, each makes it durable.
//  3. Once all have made it durable, each is verified.
//
// The fresh nonce makes messages from an earlier attempt useless, so wiped voters cannot form a
// second cluster with voters that missed the first election.
//
// Voters that were restored from an archive are new too, and start with a log. The hash covers
// its end, so they form a cluster only if all were restored to the same batch.
type bootstrap struct {
	restoredFrom event.ClusterID
	// pinnedID, unless zero, is the only cluster that this voter joins.
	pinnedID event.ClusterID

	initialVoters Vector
	proposals     [MaxVoters]event.ClusterID
	isHeld        bool
	isSynced      [MaxVoters]bool
	// hasOtherLog is true for an initial voter whose log ends differently from this voter's.
	hasOtherLog [MaxVoters]bool
	// A peer's nonce is replaced only by a message that repeats the challenge drawn when the
	// previous nonce arrived. A delayed message thus cannot bring back an earlier proposal, which
	// others may have overwritten on the strength of the later one.
	sentChallenges, receivedChallenges [MaxVoters]Nonce
	// establishedIDs has the cluster of each peer that has one.
	establishedIDs [MaxVoters]event.ClusterID
	// hasAnswered is true for a peer that was still without a cluster after the last of those was stated.
	hasAnswered [MaxVoters]bool
	written     barrier
	resendAt    clock.Instant
}

func (r *Replica) startBootstrap() {
	r.phase = PhaseBootstrapping
	r.bootstrap.initialVoters[r.config.Self] = Incarnation{Number: initialNumber, Nonce: r.nonce, Address: r.config.Address}
	r.bootstrap.isHeld = r.config.AwaitsCreation
	r.updateProposal()
	r.advanceBootstrap()
}

// admitCluster handles bootstrap, and reports whether message belongs to this voter's cluster.
func (r *Replica) admitCluster(message *Message) bool {
	if message.Kind == KindBootstrap {
		if !r.state.IsEstablished {
			r.handleBootstrap(message)
		}
		if r.phase != PhaseBootstrapping {
			r.replyToProcess(message, Message{Kind: KindKeepalive})
		}
		return false
	}
	if r.state.IsEstablished || message.ClusterID.IsZero() {
		return r.state.IsEstablished && message.ClusterID == r.state.ClusterID
	}
	// Any other message under the proposed ID proves that its sender saw all voters sync that ID.
	isInitialVoter := message.ClusterID == r.bootstrap.proposals[r.config.Self]
	if isInitialVoter && r.phase == PhaseBootstrapping {
		r.finishBootstrap()
	}
	if !message.Flags.Has(FlagEstablished) {
		return isInitialVoter
	}
	r.recordEstablishedPeer(message)
	isInvited := message.Kind == KindInvitation && message.Flags.Has(FlagLagging) && !r.isForeignTo(message.ClusterID) &&
		cmp.Or(r.bootstrap.pinnedID, message.ClusterID) == message.ClusterID
	if !isInitialVoter && !isInvited && !r.mayJoin(message.ClusterID) {
		return false
	}
	r.state.IsEstablished = true
	if isInitialVoter {
		r.persistState()
		return true
	}
	if r.state.ClusterID != message.ClusterID {
		// A provisional ID proves no loss. It may have replaced the sender's ID in a later bootstrap,
		// after the only voter that had campaigned was wiped.
		hasLostData := r.state.HasLostData || r.state.ClusterID.IsZero()
		var vector Vector
		vector[r.config.Self] = Incarnation{Number: r.state.Vector[r.config.Self].Number}
		r.state = HardState{ClusterID: message.ClusterID, IsEstablished: true, HasLostData: hasLostData, Vector: vector}
	}
	r.announced = r.state.Vector[r.config.Self]
	r.startAsking()
	return true
}

// recordEstablishedPeer challenges the other peers again, which may have formed another cluster since their last message.
func (r *Replica) recordEstablishedPeer(message *Message) {
	b := &r.bootstrap
	if b.establishedIDs[message.From] != message.ClusterID {
		b.establishedIDs[message.From], b.hasAnswered = message.ClusterID, [MaxVoters]bool{}
		for _, id := range r.peerIDs {
			b.sentChallenges[id] = r.drawNonce()
		}
	}
}

// mayJoin reports whether a voter that founded no cluster adopts the ID of one. The first peer to state
// an ID may have another cluster's directory, so the ID needs a majority, or else no dissent from any voter.
func (r *Replica) mayJoin(clusterID event.ClusterID) bool {
	b := &r.bootstrap
	isUndisputed := func(id VoterID) bool {
		return b.establishedIDs[id] == clusterID || b.establishedIDs[id].IsZero() && b.hasAnswered[id]
	}
	if !b.pinnedID.IsZero() && clusterID != b.pinnedID || r.isForeignTo(clusterID) {
		return false
	}
	return clusterID == r.state.ClusterID || r.countPeers(isUndisputed) == len(r.peerIDs) ||
		r.countPeers(func(id VoterID) bool { return b.establishedIDs[id] == clusterID }) >= r.majority
}

// isForeignTo reports whether this directory is the result of a restore from which clusterID did not start.
// A restored log has left its source's history too, so a surviving voter must not draw it back.
func (r *Replica) isForeignTo(clusterID event.ClusterID) bool {
	source := r.bootstrap.restoredFrom
	if source.IsZero() || clusterID.IsZero() {
		return false
	}
	return clusterID == source || !r.state.HasLostData && clusterID != event.NewClusterID(clusterID, r.log.getLast())
}

func (r *Replica) handleBootstrap(message *Message) {
	b, from := &r.bootstrap, message.From
	b.receivedChallenges[from], b.establishedIDs[from] = Nonce(message.Round), event.ClusterID{}
	if message.RequesterNonce != 0 && message.RequesterNonce == b.sentChallenges[from] {
		b.hasAnswered[from] = true
	}
	if b.initialVoters[from] != message.Vector[from] {
		if b.sentChallenges[from] != 0 && message.RequesterNonce != b.sentChallenges[from] {
			return
		}
		b.initialVoters[from], b.sentChallenges[from] = message.Vector[from], r.drawNonce()
		r.updateProposal()
	}
	b.hasOtherLog[from] = !message.ClusterID.IsZero() && message.Last != r.log.getLast()
	b.proposals[from], b.isSynced[from] = message.ClusterID, message.Flags.Has(FlagSynced)
	r.advanceBootstrap()
}

func (r *Replica) updateProposal() {
	b, self := &r.bootstrap, r.config.Self
	// A voter that knows that it lost data is not new, so it only waits for an established peer.
	if !r.state.HasLostData && r.countPeers(func(id VoterID) bool { return b.initialVoters[id].Nonce == 0 }) == 0 {
		b.proposals[self], b.isSynced[self], b.written = b.hashInitialVoters(r.log.getLast()), false, 0
		r.phase = PhaseBootstrapping
		r.leaveRoles()
	}
	r.broadcastProposal()
}

func (b *bootstrap) hashInitialVoters(start event.LogPosition) event.ClusterID {
	var encoder wire.Encoder
	b.initialVoters.encode(&encoder)
	start.Encode(&encoder)
	digest := sha256.Sum256(encoder.Buffer)
	return event.NewClusterID([16]byte(digest[:]), start)
}

// HoldBootstrap keeps a new cluster from forming while isHeld. This voter can still join an established one.
func (r *Replica) HoldBootstrap(now clock.Instant, isHeld bool) {
	r.advanceTime(now)
	r.bootstrap.isHeld = isHeld
	r.advanceBootstrap()
}

// AwaitsCreation reports whether only HoldBootstrap keeps this voter from proposing a new cluster, as far as it knows.
func (r *Replica) AwaitsCreation() bool {
	b := &r.bootstrap
	return r.phase == PhaseBootstrapping && b.isHeld && !r.state.HasLostData && b.establishedIDs == [MaxVoters]event.ClusterID{}
}

// PinCluster keeps a voter without a cluster from joining another than clusterID, unless that is zero.
func (r *Replica) PinCluster(clusterID event.ClusterID) { r.bootstrap.pinnedID = clusterID }

func (r *Replica) advanceBootstrap() {
	b, self := &r.bootstrap, r.config.Self
	proposal := b.proposals[self]
	if r.phase != PhaseBootstrapping || b.isHeld || proposal.IsZero() || r.countPeers(func(id VoterID) bool { return b.proposals[id] != proposal }) > 0 {
		return
	}
	if b.written == 0 {
		r.state = HardState{ClusterID: proposal, Term: r.log.getLast().Term, Vector: b.initialVoters}
		b.written = r.persistState()
	}
	if !r.isPassed(b.written) {
		return
	}
	if !b.isSynced[self] {
		b.isSynced[self] = true
		r.broadcastProposal()
	}
	if r.countPeers(func(id VoterID) bool { return !b.isSynced[id] }) == 0 {
		r.finishBootstrap()
	}
}

func (r *Replica) finishBootstrap() {
	r.phase, r.announced = PhaseVerified, r.state.Vector[r.config.Self]
	// Only another cluster can have stated addresses so far.
	for id := range r.processes {
		r.processes[id].statedAddressExpiresAt = r.now
	}
	r.awaitLeader(0)
}

func (r *Replica) tickBootstrap() {
	if r.now >= r.bootstrap.resendAt {
		r.broadcastProposal()
	}
}

func (r *Replica) broadcastProposal() {
	b, self := &r.bootstrap, r.config.Self
	b.resendAt = r.now.Add(resendInterval)
	for _, id := range r.peerIDs {
		r.effects.Messages = append(r.effects.Messages, Message{
			Kind: KindBootstrap, To: id, From: self, Nonce: r.nonce, Round: uint64(b.sentChallenges[id]), RequesterNonce: b.receivedChallenges[id],
			ClusterID: b.proposals[self], Vector: b.initialVoters, Last: r.log.getLast(), Flags: flagIf(b.isSynced[self], FlagSynced),
		})
	}
}
