package segment

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// minRecordNonZeroBytes tells a damaged record header, with its magic, salt and checksums, from flipped bits in preallocated space.
const minRecordNonZeroBytes = 16

// isFollowedByDamage reports whether the record after the log position fails verification although no torn write explains that.
// Such a record was written completely, so it may have been acknowledged.
//
// Records are written over zeros, and a sector is written completely or not at all. A torn record therefore has
// a sector that holds only zeros from the record's start on, or lies partly beyond the end of the file.
// The last record of a write that has such a sector itself states that the write was complete; see syncWithoutLastRecord.
func (l *Log) isFollowedByDamage(config LogConfig) (bool, error) {
	end := l.lastIndex.end
	// The records of an interrupted truncation, and those before the base, are not needed.
	if config.TruncateFrom != 0 || len(l.segments) == 0 || end.logPosition.Index < config.Base.Index {
		return false, nil
	}
	reader, err := l.openReader(l.getLastSegment(), readMode{})
	if err != nil {
		return false, err
	}
	defer reader.close()
	return reader.hasDamagedRecord(end)
}

// hasDamagedRecord is isFollowedByDamage for end, which follows the last intact record.
func (r *fileReader) hasDamagedRecord(end boundary) (bool, error) {
	contents, err := r.readRange(end.position, minRecordBytes)
	if err != nil || countNonZeroBytes(contents) < minRecordNonZeroBytes {
		return false, err
	}
	length, err := parseRecordLength(contents, end.position)
	if err != nil {
		length = minRecordBytes
	} else if unsyncedCount := binary.LittleEndian.Uint32(contents[len(recordMagic):]); unsyncedCount == 0 {
		return true, nil
	}
	sectorsEnd := (end.position + int64(length) + vfs.SectorBytes - 1) / vfs.SectorBytes * vfs.SectorBytes
	if contents, err = r.readRange(end.position, sectorsEnd-end.position); err != nil || len(contents) < length {
		return false, err
	}
	for sectorBytes := vfs.SectorBytes - int(end.position%vfs.SectorBytes); len(contents) > 0; sectorBytes = vfs.SectorBytes {
		sector := contents[:min(sectorBytes, len(contents))]
		if countNonZeroBytes(sector) == 0 {
			return false, nil
		}
		contents = contents[len(sector):]
	}
	return true, nil
}

func countNonZeroBytes(contents []byte) int { return len(contents) - bytes.Count(contents, []byte{0}) }

// resemblesTornWrite reports whether contents, which start at a sector boundary, have a sector of zeros, or would after one flipped bit.
func resemblesTornWrite(contents []byte) bool {
	for sector := range slices.Chunk(contents, vfs.SectorBytes) {
		if trimmed := bytes.Trim(sector, "\x00"); len(trimmed) == 0 || len(trimmed) == 1 && bits.OnesCount8(trimmed[0]) == 1 {
			return true
		}
	}
	return false
}
