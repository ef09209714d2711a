// Package checker records what clients sent and received, and checks that record against the
// promises P1 to P5. Its bulk types hold no pointers, so the garbage collector does not scan them.
package checker

import (
	"github.com/zeebo/xxh3"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
)

// AppendNumber stands for one request ID of the recorded clients. Numbers are dense, from 1.
type AppendNumber uint32

// Foreign is the AppendNumber of events that other clients stored.
const Foreign AppendNumber = 0

// Outcome is how an attempt ended.
type Outcome uint8

// The outcomes.
const (
	// Unanswered means that the connection failed or hung. The attempt may be stored.
	Unanswered Outcome = iota
	// Unknown means that the server answered that the attempt may be stored.
	Unknown
	// Refused means that the server answered that the attempt will never be stored.
	Refused
	// Conflict is a refusal because the request ID is stored with different content.
	Conflict
	// Acknowledged means that the server returned a receipt.
	Acknowledged
)

// Attempt is one transmission of an append, and its outcome.
type Attempt struct {
	// Start is not after the transmission, and End is not before the answer.
	Start, End clock.Instant
	// Offset, EventCount and IsDuplicate are the receipt of an acknowledged attempt.
	Offset      event.Offset
	Append      AppendNumber
	EventCount  uint16
	IsDuplicate bool
	// IsAltered marks different content that was sent under an already acknowledged request ID.
	IsAltered bool
	Outcome   Outcome
}

// Digest summarizes events. The digest of a range is the sum of its events' digests, so pages
// with different boundaries are comparable.
type Digest uint64

// DigestRecord covers the offset, the timestamp, the request ID and every byte of the event.
func DigestRecord(record *event.Record) Digest {
	const oddMultiplier = 0x9e3779b97f4a7c15
	hash := xxh3.Hash(record.Data) + uint64(record.Offset)*oddMultiplier + uint64(record.Timestamp)
	hash = xxh3.HashSeed(record.Key, xxh3.HashStringSeed(record.RequestID, hash))
	hash = xxh3.HashStringSeed(record.Topic, xxh3.HashStringSeed(record.Writer, hash))
	for _, header := range record.Headers {
		hash = xxh3.HashSeed(header.Value, xxh3.HashStringSeed(header.Name, hash))
	}
	return Digest(hash)
}

// Read is one page that a reader received, with the events in [From, NextOffset).
type Read struct {
	// Start is not after the request, and End is not before the answer.
	Start, End       clock.Instant
	From, NextOffset event.Offset
	Digest           Digest
	// EndOffset is the end of the log that a leader read reported.
	EndOffset    event.Offset
	IsLeaderRead bool
}

// View is the pages of one reader in order. The reader always continues at the higher of the
// last page's NextOffset and EndOffset. An empty page is a statement that the log ends there.
type View struct {
	Reader string
	Reads  List[Read]
}

// StoredEvent is one event of the final log.
type StoredEvent struct {
	Digest    Digest
	Timestamp event.Timestamp
	Append    AppendNumber
	// IsIntact is true if the event equals the one that was sent at its index in the append.
	IsIntact bool
	// IsLast is true if that index is the last one that was sent.
	IsLast bool
}

// Log is the log as read back after all clients have stopped.
type Log struct {
	// FirstOffset is an end offset that the log had before the first attempt.
	FirstOffset  event.Offset
	Events       List[StoredEvent]
	TopicOffsets TopicOffsets
}

// Leadership is one member's statement, received at Time, that Leader leads Term.
type Leadership struct {
	Time   clock.Instant
	Term   event.Term
	Leader string
}

// Outage is an interval throughout which injected faults prevent every majority from committing.
type Outage struct {
	Start, End clock.Instant
	// RequiresRefusals is true if no leader reaches a majority either. With stalled disks, for
	// example, one does, and appends rightly end as Unknown.
	RequiresRefusals bool
}

// Record is everything that the clients of one process observed.
type Record struct {
	// Attempts are in any order.
	Attempts List[Attempt]
	// Predecessors maps an append to the one that must precede it in the log.
	Predecessors map[AppendNumber]AppendNumber
	Views        []*View
	Leaderships  []Leadership
	Outages      []Outage
	// ClockOrigin is the real time at clock.Instant 0. If it is 0, Check omits RuleRealTimestamps.
	ClockOrigin event.Timestamp
	// Log is nil if it was not read back. Check then omits the rules that need it.
	Log *Log
}
