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

// A ClusterID states whether its log has a parent, so that every member and client knows it without a request:
//
//	new log           hash 10 bytes | 0 in 6 bytes
//	restored, forked  hash 7 bytes | 3 bytes of the checksum of the log's end then | the restore offset plus 1, big-endian in 6 bytes
const restoreOffsetMask = 1<<48 - 1

// NewClusterID returns the ID of a cluster whose initial voters' logs end at start, which is zero unless they were restored or forked.
// The restore offset is then 0, because no voter knows which other successors its ancestors had:
//
//  1. B is restored from A at offset 4, and a reader follows B to offset 5.
//  2. B is lost without a trace, and C is restored from a directory of A that ends at offset 6.
//  3. If C admitted every offset up to 6, the reader would skip C's event 4.
func NewClusterID(hash [16]byte, start LogPosition) ClusterID {
	binary.BigEndian.PutUint64(hash[8:], binary.BigEndian.Uint64(hash[8:])&^restoreOffsetMask)
	if start.Index > 0 {
		copy(hash[7:10], binary.BigEndian.AppendUint64(nil, uint64(start.Checksum)))
		hash[15] = 1
	}
	return hash
}

// GetRestoreOffset returns the first offset at which a restored cluster may differ from a related one. It is above 0 only in IDs from v0.3.0 and earlier.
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
