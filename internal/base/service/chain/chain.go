// Package chain keeps the pipelined appends of one sender in order.
//
// event.Append.After cannot do that. In "A is new, B is already stored, C is new", C's
// predecessor is in the log, and C may reach the leader before A and B, or without them. So a
// sender also numbers its appends, and the leader takes them in that order.
//
// An append is settled once its request ID is in the log. The leader acknowledges an append of a
// chain, even a duplicate, only when all earlier ones are settled and committed. One
// acknowledgement therefore tells senders and gateways where a new leader must continue.
package chain

import (
	"math/rand/v2"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// Position is an append's position in a chain. The zero value means that it belongs to none.
type Position struct {
	// ChainID is random.
	ChainID uint64
	// Sequence numbers the chain's appends from 0. A retry keeps its number.
	Sequence uint64
	// SettledCount is how many of the chain's first appends are known to be settled and committed.
	// It is at most Sequence.
	SettledCount uint64
	// SkipsConflict makes a request ID conflict settle this append. Otherwise it ends the chain.
	SkipsConflict bool
}

// NewID returns a ChainID.
func NewID() uint64 { return max(rand.Uint64(), 1) }

// IsZero reports whether the append belongs to no chain.
func (p Position) IsZero() bool { return p.ChainID == 0 }

// RaiseSettledCount adds the knowledge that the chain's first settledCount appends have committed.
func (p *Position) RaiseSettledCount(settledCount uint64) {
	p.SettledCount = max(p.SettledCount, min(settledCount, p.Sequence))
}

// Encode ends a message. It writes nothing for the zero Position, and otherwise:
//
//	chain ID u64 | sequence uvarint | settled count uvarint | skips conflict bool
func (p Position) Encode(encoder *wire.Encoder) {
	if p.IsZero() {
		return
	}
	encoder.PutUint64(p.ChainID)
	encoder.PutUvarint(p.Sequence)
	encoder.PutUvarint(p.SettledCount)
	encoder.PutBool(p.SkipsConflict)
}

// DecodePosition reads what Position.Encode wrote.
func DecodePosition(decoder *wire.Decoder) Position {
	if decoder.Len() == 0 {
		return Position{}
	}
	position := Position{ChainID: decoder.ReadUint64(), Sequence: decoder.ReadUvarint(), SettledCount: decoder.ReadUvarint(), SkipsConflict: decoder.ReadBool()}
	if position.IsZero() || position.SettledCount > position.Sequence {
		decoder.Failf("chain position %+v needs a chain ID above 0 and a settled count of at most its sequence", position)
	}
	return position
}

// Appender is a service.Appender that enforces chains.
type Appender interface {
	service.Appender
	// AppendInChain is Append at a position in a chain. It fails with problem.PredecessorMissing
	// if an earlier append of the chain is refused, or is not settled by the deadline.
	AppendInChain(request event.Append, position Position, deadline time.Time, callback service.AppendCallback)
}

// Append passes position on if appender is an Appender. Any other gets only request.After.
func Append(appender service.Appender, request event.Append, position Position, deadline time.Time, callback service.AppendCallback) {
	if chainAppender, enforcesChains := appender.(Appender); enforcesChains {
		chainAppender.AppendInChain(request, position, deadline, callback)
	} else {
		appender.Append(request, deadline, callback)
	}
}
