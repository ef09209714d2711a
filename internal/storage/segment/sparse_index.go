package segment

import (
	"errors"
	"io"
	"slices"
	"sort"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

const indexVersion = 1

// getStrideBytes returns the least distance between entries of a sparse index.
func getStrideBytes(segmentBytes int64) int64 { return min(segmentBytes/4, maxStrideBytes) }

// boundary is the position in a segment at which the log has a given log position.
type boundary struct {
	logPosition event.LogPosition
	position    int64
}

// target selects a batch: the first whose log position satisfies it. It is monotonic along the log.
type target func(event.LogPosition) bool

func newIndexTarget(index event.Index) target {
	return func(logPosition event.LogPosition) bool { return logPosition.Index >= index }
}

// sparseIndex locates the records of one segment by index, offset and timestamp. A copy stays
// valid while the original grows.
type sparseIndex struct {
	// entries ascend, and the first is the start of the segment.
	entries []boundary
	// end follows the last record.
	end boundary
}

func newSparseIndex(segment descriptor) sparseIndex {
	start := boundary{logPosition: segment.previous, position: headerBytes}
	return sparseIndex{entries: []boundary{start}, end: start}
}

func (x *sparseIndex) isEmpty() bool { return x.end.position <= headerBytes }

func (x *sparseIndex) addRecord(added *record, strideBytes int64) {
	if added.position-x.entries[len(x.entries)-1].position > strideBytes {
		x.entries = append(x.entries, boundary{logPosition: added.previous, position: added.position})
	}
	x.end = boundary{logPosition: added.batch.LogPosition(), position: added.getEndPosition()}
}

// findBounds returns the nearest known boundaries around the target batch.
func (x *sparseIndex) findBounds(isReached target) (before, after boundary) {
	later := x.entries[1:]
	i := sort.Search(len(later), func(i int) bool { return isReached(later[i].logPosition) })
	if i == len(later) {
		return x.entries[i], x.end
	}
	return x.entries[i], later[i]
}

// cloneThrough returns the index of the records before end.
func (x *sparseIndex) cloneThrough(end boundary) sparseIndex {
	isAfterEnd := func(entry boundary) bool { return entry.position > end.position }
	return sparseIndex{entries: slices.DeleteFunc(slices.Clone(x.entries), isAfterEnd), end: end}
}

// encode returns the payload of an index file, which vfs.EncodeChecksummed frames:
//
//	version u8 | entry count uvarint | entries | end
//
// Each boundary is an event.LogPosition and a position uvarint.
func (x *sparseIndex) encode() []byte {
	var encoder wire.Encoder
	putBoundary := func(value boundary) {
		value.logPosition.Encode(&encoder)
		encoder.PutUvarint(uint64(value.position))
	}
	encoder.PutUint8(indexVersion)
	encoder.PutUvarint(uint64(len(x.entries)))
	for _, entry := range x.entries {
		putBoundary(entry)
	}
	putBoundary(x.end)
	return encoder.Buffer
}

func decodeSparseIndex(payload []byte) (sparseIndex, error) {
	decoder := wire.NewDecoder(payload)
	decoder.ReadVersion("sparse index", indexVersion)
	entryCount := decoder.ReadCount()
	if entryCount == 0 {
		decoder.Failf("sparse index has no entries")
	}
	boundaries := make([]boundary, entryCount+1)
	minPosition := int64(headerBytes)
	for i := range boundaries {
		boundaries[i] = boundary{logPosition: event.DecodeLogPosition(decoder), position: int64(decoder.ReadUvarint())}
		if boundaries[i].position < minPosition {
			decoder.Failf("sparse index position %d is below %d", boundaries[i].position, minPosition)
		}
		minPosition = boundaries[i].position
	}
	return sparseIndex{entries: boundaries[:entryCount], end: boundaries[entryCount]}, decoder.Finish()
}

// saveIndex neither syncs nor reports failure: an index file that is missing, torn or of another
// version is rebuilt from its segment.
func (d directory) saveIndex(segment descriptor, index sparseIndex) {
	_ = vfs.WriteFile(d.fileSystem, d.getIndexPath(segment), vfs.EncodeChecksummed(index.encode()))
}

// readSavedIndex returns the segment's index file if it is intact and the segment ends as it
// says. The second check exposes a segment file that was replaced by an older version, and an
// older index file:
//
//  1. A truncation makes a sealed segment the last again, and removes its index without a sync.
//  2. The segment takes more batches, and is sealed again.
//  3. A power loss restores the old index, which would report those batches as damaged.
//
// end is the log position that the next segment follows.
func (d directory) readSavedIndex(segment descriptor, reader *fileReader, end event.LogPosition) (index sparseIndex, isValid bool) {
	payload, err := vfs.ReadChecksummedFile(d.fileSystem, d.getIndexPath(segment))
	if err != nil {
		return sparseIndex{}, false
	}
	if index, err = decodeSparseIndex(payload); err != nil || index.entries[0].logPosition != segment.previous {
		return sparseIndex{}, false
	}
	records := scanner{reader: reader, position: index.entries[len(index.entries)-1].position, limit: index.end.position}
	for {
		current, err := records.readRecord()
		if err != nil {
			return sparseIndex{}, false
		}
		if current.batch.LogPosition() == index.end.logPosition {
			return index, index.end.logPosition == end || hasNoRecordAfter(reader, index.end.position)
		}
	}
}

func hasNoRecordAfter(reader *fileReader, position int64) bool {
	records := scanner{reader: reader, position: position, limit: reader.size}
	_, err := records.readRecord()
	return errors.Is(err, io.EOF)
}
