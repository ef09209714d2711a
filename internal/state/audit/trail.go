// Package audit keeps the audit trail: the notes of the state writes that have taken effect.
//
// The trail is bounded, and a flood of changes must not erase it. An entry is therefore protected for
// a period, and a change is refused while its token's protected entries fill that token's share.
//
// A Trail does no I/O, reads no clock and is deterministic.
package audit

import (
	"fmt"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// SizeSetting names the setting with the size of each pool, in KiB.
const (
	SizeSetting    = "audit-pool-kib"
	DefaultSizeKiB = 8 << 10
	MinSizeKiB     = 16
	MaxSizeKiB     = 128 << 10
)

// warningPercent is the part of its share from which the status warns of a token.
const warningPercent = 80

// The pools have separate space, so that frequent changes neither displace nor prevent rare ones.
const (
	poolCluster = iota
	poolTokens
	poolCursors
	poolApplications
	poolAnonymous
	poolCount
)

// poolRules decide which writes take effect, so a change needs a new feature level.
var poolRules = [poolCount]struct {
	subject       string
	protectedDays int
	// sharePercent is what one token may use of the space that the protected entries of other tokens leave.
	sharePercent int
}{
	poolCluster:      {"changes of the cluster", 365, 75},
	poolTokens:       {"changes of tokens", 30, 75},
	poolCursors:      {"admins' changes of cursors and writers", 30, 75},
	poolApplications: {"changes without the admin scope", 7, 20},
	poolAnonymous:    {subject: "changes without a token"},
}

func selectPool(note *event.AuditNote) int {
	switch action := note.Action; {
	case note.TokenID == "":
		return poolAnonymous
	case !note.IsAdmin:
		return poolApplications
	case action == event.AuditTokenCreate || action == event.AuditTokenRevoke:
		return poolTokens
	case IsAboutReaderOrWriter(action):
		return poolCursors
	}
	return poolCluster
}

// IsAboutReaderOrWriter reports whether action changes a cursor or a writer.
func IsAboutReaderOrWriter(action event.AuditAction) bool {
	return action == event.AuditCursorSet || action == event.AuditCursorDelete || action == event.AuditWriterStart || action == event.AuditWriterDelete
}

// Trail is not safe for concurrent use. The zero value is empty.
type Trail struct {
	pools        [poolCount]pool
	lastSequence uint64
	// removedThrough is the highest timestamp of a removed entry.
	removedThrough event.Timestamp
}

// AdvanceTime takes the timestamp of each batch, before its notes.
func (t *Trail) AdvanceTime(timestamp event.Timestamp) {
	for index := range t.pools {
		if current := &t.pools[index]; current.expiredCount < len(current.entries) {
			current.expireThrough(timestamp.Time().Add(-time.Duration(poolRules[index].protectedDays) * 24 * time.Hour))
		}
	}
}

// HasRoom reports whether note fits its token's share of a pool of poolBytes.
func (t *Trail) HasRoom(note *event.AuditNote, poolBytes int) bool {
	index := selectPool(note)
	usedBytes := t.pools[index].protectedBytesByToken[note.TokenID]
	return index == poolAnonymous || usedBytes+note.Size()+entryOverheadBytes <= t.computeShare(index, usedBytes, poolBytes)
}

// computeShare returns the bytes that a token with usedBytes may have. The shares never add up to the whole pool.
func (t *Trail) computeShare(index, usedBytes, poolBytes int) int {
	return (poolBytes - (t.pools[index].protectedBytes - usedBytes)) * poolRules[index].sharePercent / 100
}

// AddNote appends an entry, and removes the oldest unprotected ones of its pool while that exceeds poolBytes.
func (t *Trail) AddNote(note *event.AuditNote, timestamp event.Timestamp, poolBytes int) {
	t.lastSequence++
	current := t.addEntry(t.lastSequence, timestamp, note)
	t.AdvanceTime(timestamp)
	for current.byteCount > poolBytes && current.expiredCount > 0 {
		t.removedThrough = max(t.removedThrough, current.removeOldest())
	}
}

func (t *Trail) addEntry(sequence uint64, timestamp event.Timestamp, note *event.AuditNote) *pool {
	encoder := wire.Encoder{Buffer: make([]byte, 0, note.Size())}
	note.Encode(&encoder)
	current := &t.pools[selectPool(note)]
	current.addEntry(entry{sequence: sequence, timestamp: timestamp, encodedNote: encoder.Buffer}, note.TokenID)
	return current
}

// NewRefusal returns the error for a write whose note had no room.
func NewRefusal(note *event.AuditNote) error {
	rule := poolRules[selectPool(note)]
	return problem.Errorf(problem.StorageFull, "%s of %.255q was refused, because the audit trail keeps %s for %d days, and the token %q has used up its share; "+
		"check `quorlog audit` for misuse, and then use another token or raise the setting %s", note.Action, note.Target, rule.subject, rule.protectedDays, note.TokenName, SizeSetting)
}

// ListWarnings names, for each pool, the token with the most protected entries if its share is nearly used up.
func (t *Trail) ListWarnings(poolBytes int) (warnings []string) {
	for index := range poolAnonymous {
		tokenID, usedBytes := t.pools[index].findLargestToken()
		if shareBytes := t.computeShare(index, usedBytes, poolBytes); usedBytes > 0 && 100*usedBytes > warningPercent*shareBytes {
			warnings = append(warnings, fmt.Sprintf("the audit trail has %d bytes of %s by the token with ID %s, whose further ones are refused at %d; "+
				"check `quorlog audit` for misuse, or raise the setting %s", usedBytes, poolRules[index].subject, tokenID, max(shareBytes, 0), SizeSetting))
		}
	}
	return warnings
}

// Encode writes:
//
//	last sequence uvarint | removed through u64 | for each pool: count uvarint | (sequence uvarint, timestamp u64, event.AuditNote)...
func (t *Trail) Encode(encoder *wire.Encoder) {
	encoder.PutUvarint(t.lastSequence)
	encoder.PutUint64(uint64(t.removedThrough))
	for index := range t.pools {
		encoder.PutUvarint(uint64(len(t.pools[index].entries)))
		for _, stored := range t.pools[index].entries {
			encoder.PutUvarint(stored.sequence)
			encoder.PutUint64(uint64(stored.timestamp))
			encoder.PutRaw(stored.encodedNote)
		}
	}
}

// Decode reads what Encode wrote after the batch with timestamp.
func Decode(decoder *wire.Decoder, timestamp event.Timestamp) (t Trail) {
	t.lastSequence, t.removedThrough = decoder.ReadUvarint(), event.Timestamp(decoder.ReadUint64())
	for index := range t.pools {
		var previous uint64
		for count := decoder.ReadCount(); count > 0 && decoder.Err() == nil; count-- {
			sequence, entryTimestamp, note := decoder.ReadUvarint(), event.Timestamp(decoder.ReadUint64()), event.DecodeAuditNote(decoder)
			if sequence <= previous || sequence > t.lastSequence || selectPool(note) != index {
				decoder.Failf("audit entry %d is out of order, or is not of pool %d", sequence, index)
			}
			t.addEntry(sequence, entryTimestamp, note)
			previous = sequence
		}
	}
	t.AdvanceTime(timestamp)
	return t
}
