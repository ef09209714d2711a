package audit

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// entryOverheadBytes is the size of an entry in memory, without its note.
const entryOverheadBytes = 40

type entry struct {
	sequence    uint64
	timestamp   event.Timestamp
	encodedNote []byte
}

func (e entry) countBytes() int { return len(e.encodedNote) + entryOverheadBytes }

func (e entry) decodeNote() *event.AuditNote {
	return event.DecodeAuditNote(wire.NewDecoder(e.encodedNote))
}

// pool holds entries in log order.
type pool struct {
	// entries[:expiredCount] may be removed, and the others are protected.
	entries      []entry
	expiredCount int

	byteCount      int
	protectedBytes int
	// protectedBytesByToken has token IDs as its keys, and no value of 0.
	protectedBytesByToken map[string]int
}

func (p *pool) addEntry(added entry, tokenID string) {
	p.entries, p.byteCount = append(p.entries, added), p.byteCount+added.countBytes()
	p.addProtectedBytes(tokenID, added.countBytes())
}

func (p *pool) addProtectedBytes(tokenID string, byteCount int) {
	if p.protectedBytesByToken == nil {
		p.protectedBytesByToken = map[string]int{}
	}
	p.protectedBytes += byteCount
	if p.protectedBytesByToken[tokenID] += byteCount; p.protectedBytesByToken[tokenID] == 0 {
		delete(p.protectedBytesByToken, tokenID)
	}
}

// expireThrough ends the protection of the entries with a time of at most endTime.
func (p *pool) expireThrough(endTime time.Time) {
	for ; p.expiredCount < len(p.entries) && !p.entries[p.expiredCount].timestamp.Time().After(endTime); p.expiredCount++ {
		expired := p.entries[p.expiredCount]
		p.addProtectedBytes(expired.decodeNote().TokenID, -expired.countBytes())
	}
}

// removeOldest returns the timestamp of the removed entry, which must have expired.
func (p *pool) removeOldest() event.Timestamp {
	removed := p.entries[0]
	p.entries[0] = entry{}
	p.entries, p.expiredCount, p.byteCount = p.entries[1:], p.expiredCount-1, p.byteCount-removed.countBytes()
	return removed.timestamp
}

// findLargestToken returns the token with the most protected bytes, and among equals the lowest ID.
func (p *pool) findLargestToken() (tokenID string, byteCount int) {
	for otherID, otherBytes := range p.protectedBytesByToken {
		if otherBytes > byteCount || otherBytes == byteCount && otherID < tokenID {
			tokenID, byteCount = otherID, otherBytes
		}
	}
	return tokenID, byteCount
}
