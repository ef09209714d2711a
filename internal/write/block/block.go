// Package block defines what passes between a member and the leader for appends: blocks of appends, replies
// with runs of outcomes, the leader's credit, and the tags that keep a relay from forging a receipt.
package block

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service/chain"
)

// ID identifies one transmission of one append. A member numbers them consecutively from a random start,
// and never sends an ID twice: a refusal speaks for one execution.
type ID uint64

// Origin identifies the transmission for which a relay sends an append.
type Origin struct {
	// Gateway is empty if the append took no relay.
	Gateway string
	ID      ID
}

// Precedes reports whether next is the same gateway's next transmission, or neither took a relay.
func (o Origin) Precedes(next Origin) bool {
	return o.Gateway == next.Gateway && (o.Gateway == "" || o.ID+1 == next.ID)
}

// Entry is one append of a block.
type Entry struct {
	// Append.Timeout counts from Block.SendTime. ConnectionID, AttemptNumber and IsCallerGone are not encoded.
	Append        event.Append
	ChainPosition chain.Position
	Origin        Origin
}

// Block is the appends that a member sends together. Entry i has the ID FirstID+i.
type Block struct {
	FirstID ID
	// SendTime is on the receiver's clock, or 0 for the time of arrival.
	SendTime clock.Instant
	// IsIndirect asks a voter to pass the appends on to the leader.
	IsIndirect bool
	// InFlightBytes is the most credit that one of the block's clients uses, or 0.
	InFlightBytes int
	// Entries has a total GetCost of at most MaxBytes, or only one element.
	Entries []Entry
}

// GetCost returns what an append counts toward MaxBytes and Credit.ByteCount.
func GetCost(request *event.Append) int { return request.Size() + appendOverheadBytes }

// GetCost returns that of all entries.
func (b *Block) GetCost() (cost int) {
	for i := range b.Entries {
		cost += GetCost(&b.Entries[i].Append)
	}
	return cost
}

// GetDeadline returns the end of entry's timeout, on the clock of a receiver that read the block at arrivedAt.
// The transit counts, unless no client would send the append again.
func (b *Block) GetDeadline(entry *Entry, arrivedAt clock.Instant) clock.Instant {
	if entry.Append.IsOnlyCopy {
		return arrivedAt.Add(entry.Append.Timeout)
	}
	return arrivedAt.Add(entry.Append.Timeout - b.GetTransitTime(arrivedAt))
}

// GetTransitTime returns how long the block has waited in sockets and in the network, or 0 if that is unknown.
func (b *Block) GetTransitTime(arrivedAt clock.Instant) time.Duration {
	if b.SendTime <= 0 {
		return 0
	}
	return max(arrivedAt.Sub(b.SendTime), time.Microsecond)
}
