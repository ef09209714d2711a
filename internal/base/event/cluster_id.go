package event

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"

	"github.com/quorlog/quorlog/internal/base/wire"
)

// ClusterID identifies one history. The zero value means that it is not known yet.
type ClusterID [16]byte

// IsZero reports whether the ID is unknown.
func (id ClusterID) IsZero() bool { return id == ClusterID{} }

func (id ClusterID) String() string { return hex.EncodeToString(id[:]) }

// Encode writes the ID's 16 bytes.
func (id ClusterID) Encode(encoder *wire.Encoder) { encoder.PutRaw(id[:]) }

// DecodeClusterID reads what ClusterID.Encode wrote.
func DecodeClusterID(decoder *wire.Decoder) (id ClusterID) {
	copy(id[:], decoder.ReadRaw(len(id)))
	return id
}

// A ClusterID holds the offset at which its log was first restored, so that every member and client
// knows it without a request:
//
//	hash 10 bytes | 0, or the restore offset plus 1, big-endian in 6 bytes
const restoreOffsetMask = 1<<48 - 1

// NewClusterID returns the ID of a cluster whose initial voters' logs end at start, which is zero
// unless they were restored.
func NewClusterID(hash [16]byte, start LogPosition) ClusterID {
	low := binary.BigEndian.Uint64(hash[8:]) &^ restoreOffsetMask
	if start.Index > 0 {
		low |= uint64(start.EndOffset+1) & restoreOffsetMask
	}
	binary.BigEndian.PutUint64(hash[8:], low)
	return hash
}

// DeriveSuccessor is NewClusterID for initial voters that were restored from the archive of cluster id,
// which is zero if they were not. The successor keeps the offset of an earlier restore:
//
//  1. A reader stops at offset 6 of cluster A.
//  2. B is restored from A at offset 4, and C from B at offset 8.
//  3. If C admitted every offset up to 8, the reader would skip B's events 4 and 5.
func (id ClusterID) DeriveSuccessor(hash [16]byte, start LogPosition) ClusterID {
	if offset, isRestored := id.GetRestoreOffset(); isRestored {
		start.EndOffset = min(start.EndOffset, offset)
	}
	return NewClusterID(hash, start)
}

// GetRestoreOffset returns the first offset at which a restored cluster may differ from any of its ancestors.
func (id ClusterID) GetRestoreOffset() (offset Offset, isRestored bool) {
	stored := binary.BigEndian.Uint64(id[8:]) & restoreOffsetMask
	return Offset(max(stored, 1) - 1), stored > 0
}

// ParseClusterID reads what ClusterID.String wrote.
func ParseClusterID(text string) (id ClusterID, err error) {
	decoded, err := hex.DecodeString(text)
	if err != nil || len(decoded) != len(id) {
		return ClusterID{}, fmt.Errorf("%.100q is not a cluster ID; use the 32 hexadecimal digits that `quorlog status` prints", text)
	}
	return ClusterID(decoded), nil
}
