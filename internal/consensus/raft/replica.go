// Package raft decides who may write the log and what is committed.
//
// It is Raft with pre-vote, check-quorum, leadership transfer and ReadIndex, extended so that a
// voter may lose or silently roll back its disk: see recovery.go. A Replica does no I/O, starts
// no goroutine and reads no clock. Its driver gives it messages, time and finished disk writes,
// and performs its Effects.
package raft

import (
	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// Phase is how far a voter is from having proof that it has lost no state.
type Phase uint8

// The phases, in the order that a voter passes them.
const (
	// PhaseBootstrapping waits for all voters to be new, or for one that knows the cluster.
	PhaseBootstrapping Phase = iota
	// PhaseAsking learns the voter's highest earlier incarnation.
	PhaseAsking
	// PhaseFencing makes a higher incarnation durable at other voters.
	PhaseFencing
	// PhaseRestoring stores and acknowledges batches, but does not vote.
	PhaseRestoring
	// PhaseVerified is an ordinary Raft voter.
	PhaseVerified
	// PhaseLearning is how a Summary shows PhaseAsking while the slot is not assigned to this directory and address.
	PhaseLearning
)

func (p Phase) String() string {
	return [...]string{"bootstrapping", "asking", "fencing", "restoring", "verified", "learning"}[p]
}

// Health is what the driver knows about local resources.
type Health struct {
	// IsIneligible means unrepaired damage or an incomplete request ID index. It prevents
	// campaigns unless this voter's log blocks an election, and a leader transfers if it lasts.
	IsIneligible bool
	// IsFeatureLevelUnknown accompanies IsIneligible, and prevents every campaign.
	IsFeatureLevelUnknown bool
	IsStorageFull         bool
	// IsReserveLow accompanies IsStorageFull once the rest of the disk's reserve is for the writes that free space.
	IsReserveLow bool
	// HasDivergedPeer means that a running voter has committed other batches; see HasDiverged.
	HasDivergedPeer bool
	// FeatureLevel is at most that of this voter's own committed log.
	FeatureLevel wire.FeatureLevel
}

// Replica is one voter's protocol state. It is not safe for concurrent use.
type Replica struct {
	config   Config
	peerIDs  []VoterID
	majority int
	nonce    Nonce
	now      clock.Instant
	health   Health
	effects  Effects

	// state includes changes that are not durable yet.
	state HardState
	// announced is this voter's entry in the vectors that it sends: the highest of its
	// incarnations that is durable here or that a peer has reported.
	announced Incarnation
	// isAnnouncedReported is true while announced is a peer's report.
	isAnnouncedReported bool

	log    tail
	writes writeQueue
	phase  Phase

	contacts   [MaxVoters]contact
	presenceAt clock.Instant
	processes  [MaxVoters]slotProcesses
	// assignments has each slot's record from the committed state.
	assignments [MaxVoters]Assignment

	bootstrap  bootstrap
	epochProof epochProof
	learner    learner
	recovery   recovery
	following  following
	election   election

	// leading is nil unless this voter leads state.Term.
	leading *leading
	// resignedTerm is the last term in which this process resigned leadership.
	resignedTerm event.Term
	// heartbeatRound rises across terms, so that a ReadRound is never reused.
	heartbeatRound ReadRound
	// congestionExpiresAt is congestionRetention after the last message of a forwarding kind.
	congestionExpiresAt clock.Instant

	initialFeatureLevel wire.FeatureLevel
}

// contact is the latest message from a peer. It guides timing decisions and is never counted.
type contact struct {
	expiresAt    clock.Instant
	nonce        Nonce
	term         event.Term
	flags        Flags
	last, commit event.LogPosition
}

// NewReplica starts a voter from what its disk holds.
func NewReplica(config Config, now clock.Instant, image DiskImage) *Replica {
	r := &Replica{
		config: config, majority: config.VoterCount/2 + 1, now: now,
		state: image.State, announced: image.State.Vector[config.Self], log: newTail(image),
		following: following{leader: NoVoter, contactAt: now, rank: uint8(config.Self)},
	}
	r.nonce = r.drawNonce()
	r.bootstrap.restoredFrom = image.RestoredFrom
	for id := range VoterID(config.VoterCount) {
		if id != config.Self {
			r.peerIDs = append(r.peerIDs, id)
		}
	}
	r.state.HasLostData = r.state.HasLostData || image.Freshness == FreshnessLost
	switch {
	case !r.state.IsEstablished:
		r.epochProof.isConfirmed = true
		r.startBootstrap()
	case image.Freshness == FreshnessProven && r.announced.Address == config.Address:
		r.phase, r.epochProof.isConfirmed = PhaseVerified, true
		r.awaitLeader(startupDelay)
	default:
		r.recovery.isIntact, r.recovery.isAttested = config.IsAttested, config.IsAttested
		r.epochProof.isConfirmed = config.IsAttested || !r.hasOwnEpoch() && r.log.getLastIndex() == 0
		r.startAsking()
	}
	return r
}

// Tick advances time.
func (r *Replica) Tick(now clock.Instant) {
	r.advanceTime(now)
	if !r.state.IsEstablished {
		r.tickBootstrap()
	}
	if r.health.FeatureLevel >= wire.FeatureLevel4 {
		r.adoptInitialEpoch(firstEpoch)
	}
	r.mergeAssignments()
	switch r.phase {
	case PhaseBootstrapping:
		return
	case PhaseAsking, PhaseLearning, PhaseFencing:
		r.commitStoredBatches()
		r.tickRecovery()
	case PhaseRestoring:
		r.tickFollowing()
		r.commitStoredBatches()
		r.tickRestore()
	case PhaseVerified:
		if r.leading != nil {
			r.tickLeader()
		} else {
			r.tickFollowing()
			r.commitStoredBatches()
			r.tickElection()
		}
	}
	if now >= r.presenceAt {
		r.presenceAt = now.Add(presenceInterval)
		r.broadcastMessage(Message{Kind: KindKeepalive})
		if r.resignedTerm != 0 && r.resignedTerm == r.state.Term {
			r.broadcastMessage(Message{Kind: KindResign, Successor: NoVoter}) // The first may have been lost.
		}
	}
}

// SetHealth replaces the driver's report on local resources.
func (r *Replica) SetHealth(health Health) { r.health = health }

// Step processes a message from the process that a dial of the sender's slot reaches; see GetAddress and StepUndialed.
func (r *Replica) Step(now clock.Instant, message *Message) {
	r.advanceTime(now)
	if !r.isAddressedToSelf(message) || message.Kind == KindForwardedAppend && !r.isFromCurrentLeader(message) || r.stepInvitation(message) {
		return
	}
	r.processes[message.From].heardUntil = now.Add(PauseTimeout)
	r.observeStatedAddress(message)
	if !r.admitCluster(message) {
		return
	}
	r.epochProof.statedEpochs[message.From] = message.Epoch
	r.observeOriginStatement(message)
	switch {
	case message.Kind == KindEpochQuery:
		r.handleEpochQuery(message)
	case message.Kind == KindEpochReply:
		r.handleEpochReply(message)
	case r.isEpochConfirmed() && r.observeSender(message):
		r.stepConfirmed(message)
	}
}

func (r *Replica) isAddressedToSelf(message *Message) bool {
	return message.To == r.config.Self && r.isPeer(message.From)
}

// stepInvitation processes the kinds that pass between a leader and a process at any address.
func (r *Replica) stepInvitation(message *Message) (isProcessed bool) {
	switch message.Kind {
	case KindInvitation:
		r.handleInvitation(message)
	case KindInvitationReply:
		r.handleInvitationReply(message)
	default:
		return false
	}
	return true
}

// observeSender merges the sender's fields, and reports whether the rest of message counts.
func (r *Replica) observeSender(message *Message) bool {
	r.inheritEpoch(message)
	r.observeEpoch(message)
	r.mergeVector(message)
	r.mergeVerifiedNumbers(message)
	r.adoptAssignment()
	if message.Kind == KindIncarnationQuery {
		return true
	}
	if r.isOutdated(message) {
		r.replyToOutdatedSender(message)
		return false
	}
	r.observeOwner(message)
	r.contacts[message.From] = contact{
		expiresAt: r.now.Add(PauseTimeout), nonce: message.Nonce, term: message.Term, flags: message.Flags, last: message.Last, commit: message.Commit,
	}
	return true
}

// stepConfirmed processes the messages that require a confirmed epoch.
func (r *Replica) stepConfirmed(message *Message) {
	switch message.Kind {
	case KindKeepalive:
	case KindIncarnationQuery:
		r.handleAsk(message)
	case KindIncarnationQueryReply:
		r.handleAskReply(message)
	case KindFence:
		r.handleFence(message)
	case KindFenceReply:
		r.handleFenceReply(message)
	case KindCopy:
		r.handleCopy(message)
	default:
		r.stepFenced(message)
	}
}

// stepFenced processes the messages that require a completed fence.
func (r *Replica) stepFenced(message *Message) {
	if !r.isFenced() {
		return
	}
	if message.Vector[r.config.Self].isBefore(r.announced) {
		r.replyToProcess(message, Message{Kind: KindKeepalive})
		return
	}
	r.observeTerm(message.Term)
	if message.Kind == KindCopyReply {
		r.handleCopyReply(message)
		return
	}
	if message.Term < r.state.Term {
		if message.Kind == KindHeartbeat || message.Kind == KindPreVote || message.Kind == KindVote {
			r.sendMessage(message.From, Message{Kind: KindVoteReply}) // A refusal, which carries the newer term.
		}
		return
	}
	if message.Kind.IsForwarding() {
		r.congestionExpiresAt = r.now.Add(congestionRetention)
	}
	switch message.Kind {
	case KindPreVote:
		r.handlePreVote(message)
	case KindPreVoteReply:
		r.handlePreVoteReply(message)
	case KindVote:
		r.handleVote(message)
	case KindVoteReply:
		r.handleVoteReply(message)
	case KindAppend, KindForwardedAppend:
		r.handleAppend(message)
	case KindForwardRequest:
		r.handleForwardRequest(message)
	case KindHeartbeat:
		r.handleHeartbeat(message)
	case KindResign:
		r.handleResign(message)
	case KindAppendReply, KindAppendRejection, KindHeartbeatReply:
		if r.leading != nil {
			r.handleReplicationReply(message)
		}
	}
}

// observeTerm moves to term if it is newer, leaving time for its election to finish.
func (r *Replica) observeTerm(term event.Term) {
	if term > r.state.Term {
		r.enterTerm(term)
		r.persistState()
		r.awaitLeader(electionTimeout)
	}
}

func (r *Replica) enterTerm(term event.Term) {
	r.leaveRoles()
	r.state.Term, r.state.HasVoted, r.state.IsEstablished = term, false, true
}

// leaveRoles clears the leader, any leadership and any candidacy.
func (r *Replica) leaveRoles() {
	rank := r.following.rank
	if r.leading != nil {
		rank = MaxVoters // A deposed leader has the last rank.
	}
	r.leading = nil
	r.following = following{leader: NoVoter, contactAt: r.now, rank: rank}
	r.election = election{failureCount: r.election.failureCount}
}

// advanceTime discounts this process's own pauses, during which neither a peer's silence nor a
// pending disk write proves anything.
func (r *Replica) advanceTime(now clock.Instant) {
	if pause := clock.MeasurePause(now, r.now.Add(TickInterval)); pause > 0 {
		for i := range r.writes.pending {
			r.writes.pending[i].issuedAt = r.writes.pending[i].issuedAt.Add(pause)
		}
		r.following.contactAt = r.following.contactAt.Add(pause)
		if r.leading != nil {
			r.leading.unblockedAt = r.leading.unblockedAt.Add(pause)
			r.leading.transfer.discountPause(pause)
		}
		for _, id := range r.peerIDs {
			r.contacts[id].expiresAt = r.contacts[id].expiresAt.Add(pause)
			if r.leading != nil {
				r.leading.progress[id].repliedAt = r.leading.progress[id].repliedAt.Add(pause)
			}
		}
	}
	r.now = now
}

func (r *Replica) isPeer(id VoterID) bool {
	return id >= 0 && int(id) < r.config.VoterCount && id != r.config.Self
}

func (r *Replica) isFenced() bool { return r.phase == PhaseRestoring || r.phase == PhaseVerified }

func (r *Replica) isInContact(id VoterID) bool { return r.now < r.contacts[id].expiresAt }

// countPeers counts the other voters that satisfy predicate.
func (r *Replica) countPeers(predicate func(VoterID) bool) int {
	count := 0
	for _, id := range r.peerIDs {
		if predicate(id) {
			count++
		}
	}
	return count
}

// isMajorityWithSelf reports whether this voter and the peers that satisfy predicate are a majority.
func (r *Replica) isMajorityWithSelf(predicate func(VoterID) bool) bool {
	return 1+r.countPeers(predicate) >= r.majority
}

func (r *Replica) drawNonce() Nonce { return Nonce(r.config.Random.Uint64() | 1) }
