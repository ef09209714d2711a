package raft

import "github.com/quorlog/quorlog/internal/base/wire"

// MaxVoters is the size of the largest voter set.
const MaxVoters = 5

// VoterID is a voter's slot: the index of its initial name in the sorted list of all. The number of slots never changes.
type VoterID int8

// NoVoter denotes the absence of a leader, a vote or a transfer target.
const NoVoter VoterID = -1

// Nonce is a random non-zero number that distinguishes the processes that run in one slot.
type Nonce uint64

// Incarnation identifies a period during which a voter lost no state. A voter that may have
// lost data takes a higher one, which cancels whatever others counted from the previous one.
type Incarnation struct {
	// Number has the Generation in its upper 32 bits.
	Number uint64
	Nonce  Nonce
	// Address is where the process that chose this incarnation listens.
	Address string
}

// Generation counts the owners of a slot. A directory uses only the one that was assigned to it, so it never outranks its replacement.
type Generation uint32

const generationShift = 32

// initialNumber is that of each voter's first incarnation.
const initialNumber = 1

// GetGeneration returns the generation that the incarnation belongs to.
func (i Incarnation) GetGeneration() Generation { return Generation(i.Number >> generationShift) }

// isAssignment is true for the result of Assignment.getIncarnation.
func (i Incarnation) isAssignment() bool { return i.Number != 0 && uint32(i.Number) == 0 }

func (i Incarnation) isBefore(other Incarnation) bool {
	return i.Number < other.Number || i.Number == other.Number && i.Nonce < other.Nonce
}

// Vector holds the highest known incarnation of each voter.
type Vector [MaxVoters]Incarnation

func (v *Vector) encode(encoder *wire.Encoder) {
	for _, incarnation := range v {
		encoder.PutUvarint(incarnation.Number)
		encoder.PutUint64(uint64(incarnation.Nonce))
		encoder.PutString(incarnation.Address)
	}
}

func decodeVector(decoder *wire.Decoder) (vector Vector) {
	for id := range vector {
		vector[id] = Incarnation{Number: decoder.ReadUvarint(), Nonce: Nonce(decoder.ReadUint64()), Address: decoder.ReadString()}
	}
	return vector
}
