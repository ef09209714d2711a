package raft

import (
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// HardState is the durable state of a voter, apart from its log.
type HardState struct {
	ClusterID event.ClusterID
	// IsEstablished is true once this voter knows that the cluster has held an election.
	// Until then ClusterID is provisional, and every start bootstraps again.
	IsEstablished bool
	Term          event.Term
	// HasVoted is true when the vote of Term is spent. VotedFor is then its recipient, or
	// NoVoter if an earlier incarnation may have cast it.
	HasVoted bool
	VotedFor VoterID
	Vector   Vector
	// HasLostData is true from the discovery of a loss until recovery completes.
	HasLostData bool
	// IsSuperseded is true from the discovery that another data directory, or a later state of this one, has
	// a higher incarnation and may have acknowledged batches, until recovery completes.
	IsSuperseded bool

	// The remaining fields are zero below wire.FeatureLevel4.
	Epochs Epochs
	// VerifiedNumbers has, for each peer, the highest Incarnation.Number under which it has told this voter that it is verified.
	VerifiedNumbers [MaxVoters]uint64
	// LacksVerifiedIncarnation is true while IsSuperseded is, once a peer has stated such a number above this directory's.
	LacksVerifiedIncarnation bool
}

// DisownSlot turns the state of a file-level copy into that of a learner with a known loss.
func (s *HardState) DisownSlot(slot VoterID) { s.HasLostData, s.Vector[slot].Nonce = true, 0 }

// Encode writes the fields in declaration order, and those from Epochs on only if that is not zero. The file that holds them has the format version.
func (s *HardState) Encode(encoder *wire.Encoder) {
	s.ClusterID.Encode(encoder)
	encoder.PutBool(s.IsEstablished)
	encoder.PutUvarint(uint64(s.Term))
	encoder.PutBool(s.HasVoted)
	encoder.PutUint8(uint8(s.VotedFor))
	s.Vector.encode(encoder)
	encoder.PutBool(s.HasLostData)
	encoder.PutBool(s.IsSuperseded)
	if s.Epochs.Current != 0 {
		s.Epochs.Encode(encoder)
		for _, number := range s.VerifiedNumbers {
			encoder.PutUvarint(number)
		}
		encoder.PutBool(s.LacksVerifiedIncarnation)
	}
}

// DecodeHardState reads what HardState.Encode wrote.
func DecodeHardState(decoder *wire.Decoder, hasEpochs bool) HardState {
	state := HardState{
		ClusterID:     event.DecodeClusterID(decoder),
		IsEstablished: decoder.ReadBool(),
		Term:          event.Term(decoder.ReadUvarint()),
		HasVoted:      decoder.ReadBool(),
		VotedFor:      VoterID(decoder.ReadUint8()),
		Vector:        decodeVector(decoder),
		HasLostData:   decoder.ReadBool(),
		IsSuperseded:  decoder.ReadBool(),
	}
	if hasEpochs {
		state.Epochs = DecodeEpochs(decoder)
		for id := range state.VerifiedNumbers {
			state.VerifiedNumbers[id] = decoder.ReadUvarint()
		}
		state.LacksVerifiedIncarnation = decoder.ReadBool()
	}
	return state
}
