package raft

import (
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// MessageKind is the type of a Message. Its values are part of the wire format.
type MessageKind uint8

// The message kinds.
const (
	// KindKeepalive carries only the common fields. It is periodic, and tells outdated senders.
	KindKeepalive MessageKind = iota + 1
	// KindBootstrap proposes ClusterID, which is zero until the sender knows every voter's nonce.
	KindBootstrap
	// KindIncarnationQuery requests the receiver's vector.
	KindIncarnationQuery
	KindIncarnationQueryReply
	// KindFence requests that the receiver make the sender's new incarnation durable.
	KindFence
	KindFenceReply
	// KindCopy requests batches after Previous, or else after Commit, while there is no leader.
	KindCopy
	KindCopyReply
	KindPreVote
	KindPreVoteReply
	KindVote
	KindVoteReply
	KindAppend
	KindAppendReply
	KindAppendRejection
	KindHeartbeat
	KindHeartbeatReply
	// KindResign ends the sender's leadership, and may name a Successor.
	KindResign
	// KindForwardRequest is a KindAppend for Peer without its batches, which end at End.
	KindForwardRequest
	// KindForwardedAppend is that request with the batches. Peer sends it, and the sender's fields still describe the leader.
	KindForwardedAppend
	// KindEpochQuery asks whether the receiver knows the sender's Epoch.
	KindEpochQuery
	KindEpochReply
	// KindInvitation, from the leader, asks the process at Address for its directory.
	KindInvitation
	KindInvitationReply
)

// GetMinVersion returns the lowest wire version of a connection that can carry this kind.
func (k MessageKind) GetMinVersion() wire.Version {
	if k >= KindEpochQuery {
		return wire.Version4
	}
	return wire.Version3
}

func (k MessageKind) hasKnownEpochs() bool { return k == KindFenceReply || k == KindInvitation }

func (k MessageKind) hasDirectory() bool { return k == KindInvitation || k == KindInvitationReply }

// IsForwarding reports whether messages of this kind have Peer and End.
func (k MessageKind) IsForwarding() bool { return k == KindForwardRequest || k == KindForwardedAppend }

// isFromFencedSender reports whether only fenced voters send this kind. Any voter may send a KindCopyReply.
func (k MessageKind) isFromFencedSender() bool {
	return KindCopyReply < k && k <= KindForwardedAppend || k == KindInvitation
}

// Flags is a set of boolean message fields.
type Flags uint32

// The flags up to FlagStorageFull describe the sender and are on every message.
const (
	FlagEstablished Flags = 1 << iota
	// FlagTrusted means that the sender has lost no state: it is verified, or attested.
	FlagTrusted
	FlagLostData
	// FlagProvisional means that the sender's directory has no incarnation in this cluster.
	FlagProvisional
	// FlagCanLead means that the sender would accept a leadership transfer.
	FlagCanLead
	// FlagBacklogged means that the sender's disk queue is full.
	FlagBacklogged
	FlagStorageFull
	// FlagSynced, on KindBootstrap, means that the proposed cluster ID is durable at the sender.
	FlagSynced
	// FlagGranted is the answer of KindPreVoteReply, KindVoteReply, KindEpochReply and KindInvitationReply.
	FlagGranted
	// FlagLagging, on KindHeartbeat and KindInvitation, tells the receiver to pull committed batches from others.
	FlagLagging
	// FlagUrgent, on KindHeartbeat, means that commits wait for the lagging receiver.
	FlagUrgent
	// FlagUnanswered, on KindHeartbeat, means that no majority has replied within recentReplyAge.
	FlagUnanswered
	// FlagCommitStalled, on KindHeartbeat, is the leader's Summary.IsCommitStalled.
	FlagCommitStalled
	// FlagOwner, on every message, means that the sender has announced an incarnation of its own.
	FlagOwner
	// FlagSuperseded, on KindKeepalive, means that the receiver's entry in Vector was stated to the sending
	// process by its owner or by a trusted voter, and so does not come from the sender's disk.
	FlagSuperseded
	// FlagForwarding is on every message, because a leader with wire.Version3 uses only forwarders that state it.
	FlagForwarding
	// FlagVerified and FlagLearner state the sender's phase on every message, from wire.Version4 on.
	FlagVerified
	FlagLearner
	// FlagAssignments, on every message from wire.Version4 on, means that the sender's committed log has an assignment of its cluster.
	FlagAssignments
	// FlagKnownLoss is the sender's HardState.HasLostData, from wire.Version4 on. FlagLostData also covers a supersession, which may be false.
	FlagKnownLoss
	// FlagReserveLow, on every message, is the sender's Health.IsReserveLow. Voters before wire.Version5 neither set nor read it.
	FlagReserveLow

	// FlagReportedIncarnation, on every kind but KindBootstrap, means that the sender's own entry in Vector
	// is what a peer reported.
	FlagReportedIncarnation = FlagSynced
	version3Flags           = FlagVerified - 1
)

// Has reports whether flag is set.
func (f Flags) Has(flag Flags) bool { return f&flag != 0 }

func flagIf(condition bool, flag Flags) Flags {
	if condition {
		return flag
	}
	return 0
}

// Message passes between voters. The network may lose, delay, reorder and duplicate it.
type Message struct {
	Kind MessageKind
	To   VoterID

	// These fields describe the sender at the moment of sending.
	From      VoterID
	Nonce     Nonce
	ClusterID event.ClusterID
	Vector    Vector
	Term      event.Term
	Flags     Flags
	Last      event.LogPosition
	Commit    event.LogPosition

	// Round numbers a request, and its reply repeats it.
	Round uint64
	// RequesterNonce, on the reply to a query or an invitation, names the process that asked. On KindBootstrap it repeats
	// the Round that the receiver last sent.
	RequesterNonce Nonce
	// AcceptedIndex and DurableIndex, on replies to the leader, end the prefix of the leader's
	// log that the sender holds in memory and on disk.
	AcceptedIndex, DurableIndex event.Index
	// Rank is the receiver's on KindHeartbeat and the sender's on KindPreVote.
	Rank      uint8
	Successor VoterID
	// Batches extend the log that ends at Previous.
	Previous event.LogPosition
	Batches  []event.Batch
	// Peer and End are encoded only if Kind.IsForwarding.
	Peer VoterID
	End  event.LogPosition

	// The remaining fields are encoded from wire.Version4 on. Epoch is the sender's, on every kind.
	Epoch Epoch
	// VerifiedNumber is the sender's HardState.VerifiedNumbers of the receiver, on every kind but KindForwardedAppend.
	VerifiedNumber uint64
	// KnownEpochs is the sender's, on KindFenceReply and KindInvitation.
	KnownEpochs []Epoch
	// DirectoryID and Address are the sender's on KindInvitationReply. KindInvitation has the invited Address.
	DirectoryID service.DirectoryID
	Address     string

	// isVersion3 is set by DecodeMessage.
	isVersion3 bool
}

// GetLastHop returns the voter on whose connection the message arrives.
func (m *Message) GetLastHop() VoterID {
	if m.Kind == KindForwardedAppend {
		return m.Peer
	}
	return m.From
}

// Encode writes the fields in declaration order, except Batches: the frame holds their
// concatenation after these bytes, so that the driver can send them without a copy.
func (m *Message) Encode(encoder *wire.Encoder, version wire.Version) {
	flags := m.Flags
	if version < wire.Version4 {
		flags &= version3Flags
	}
	encoder.PutUint8(uint8(m.Kind))
	encoder.PutUint8(uint8(m.To))
	encoder.PutUint8(uint8(m.From))
	encoder.PutUint64(uint64(m.Nonce))
	m.ClusterID.Encode(encoder)
	m.Vector.encode(encoder)
	encoder.PutUvarint(uint64(m.Term))
	encoder.PutUvarint(uint64(flags))
	m.Last.Encode(encoder)
	m.Commit.Encode(encoder)
	encoder.PutUvarint(m.Round)
	encoder.PutUvarint(uint64(m.RequesterNonce))
	encoder.PutUvarint(uint64(m.AcceptedIndex))
	encoder.PutUvarint(uint64(m.DurableIndex))
	encoder.PutUint8(m.Rank)
	encoder.PutUint8(uint8(m.Successor))
	m.Previous.Encode(encoder)
	if m.Kind.IsForwarding() {
		encoder.PutUint8(uint8(m.Peer))
		m.End.Encode(encoder)
	}
	if version < wire.Version4 {
		return
	}
	encoder.PutUvarint(uint64(m.Epoch))
	encoder.PutUvarint(m.VerifiedNumber)
	if m.Kind.hasKnownEpochs() {
		encodeEpochList(encoder, m.KnownEpochs)
	}
	if m.Kind.hasDirectory() {
		encoder.PutUint64(uint64(m.DirectoryID))
		encoder.PutString(m.Address)
	}
}

func (m *Message) decodeVersion4Fields(decoder *wire.Decoder) {
	m.Epoch, m.VerifiedNumber = Epoch(decoder.ReadUvarint()), decoder.ReadUvarint()
	if m.Kind.hasKnownEpochs() {
		m.KnownEpochs = decodeEpochList(decoder)
	}
	if m.Kind.hasDirectory() {
		m.DirectoryID, m.Address = service.DirectoryID(decoder.ReadUint64()), decoder.ReadString()
	}
}

// DecodeMessage reads an encoded message and verifies the batches that follow it, which alias payload.
func DecodeMessage(payload []byte, version wire.Version) (Message, error) {
	decoder := wire.NewDecoder(payload)
	message := Message{
		Kind:           MessageKind(decoder.ReadUint8()),
		To:             VoterID(decoder.ReadUint8()),
		From:           VoterID(decoder.ReadUint8()),
		Nonce:          Nonce(decoder.ReadUint64()),
		ClusterID:      event.DecodeClusterID(decoder),
		Vector:         decodeVector(decoder),
		Term:           event.Term(decoder.ReadUvarint()),
		Flags:          Flags(decoder.ReadUvarint()),
		Last:           event.DecodeLogPosition(decoder),
		Commit:         event.DecodeLogPosition(decoder),
		Round:          decoder.ReadUvarint(),
		RequesterNonce: Nonce(decoder.ReadUvarint()),
		AcceptedIndex:  event.Index(decoder.ReadUvarint()),
		DurableIndex:   event.Index(decoder.ReadUvarint()),
		Rank:           decoder.ReadUint8(),
		Successor:      VoterID(decoder.ReadUint8()),
		Previous:       event.DecodeLogPosition(decoder),
	}
	if message.Kind.IsForwarding() {
		message.Peer, message.End = VoterID(decoder.ReadUint8()), event.DecodeLogPosition(decoder)
	}
	message.isVersion3 = version < wire.Version4
	if !message.isVersion3 {
		message.decodeVersion4Fields(decoder)
	}
	batches, err := event.ParseBatches(decoder.ReadRaw(decoder.Len()))
	if err != nil {
		return Message{}, err
	}
	if len(batches) > 0 && !batches[0].Follows(message.Previous) {
		decoder.Failf("batch %d does not follow index %d", batches[0].Index(), message.Previous.Index)
	}
	message.Batches = batches
	return message, decoder.Err()
}
