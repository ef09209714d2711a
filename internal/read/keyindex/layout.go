package keyindex

import (
	"fmt"

	"github.com/quorlog/quorlog/internal/base/event"
)

// formatVersion is part of every name and checksum, so the runs of another version count as missing.
const formatVersion = 1

// layout fixes the ranges and the bytes of all runs, so that every follower builds the same ones.
// Only tests use another than getDefaultLayout; a change needs a new formatVersion.
type layout struct {
	// levelBits ascends. A run of each level covers 2 to that power of offsets. The first is at most tableOffsetBits.
	levelBits []uint8
	pageBytes int
	// chunkPages is the page count of an object in the archive, which must fit a transport frame.
	chunkPages int
}

// getDefaultLayout has runs of 4 s, 1 minute, 32 minutes and 17 hours at 70,000 events a second.
func getDefaultLayout() layout {
	return layout{levelBits: []uint8{tableOffsetBits, 22, 27, 32}, pageBytes: 16 << 10, chunkPages: 256}
}

// findRange returns the range of level that contains offset.
func (l layout) findRange(level int, offset event.Offset) offsetRange {
	bits := l.levelBits[level]
	return offsetRange{first: offset >> bits << bits, bits: bits}
}

// offsetRange is 2 to the power of bits offsets. first is a multiple of that count, so two ranges
// either are disjoint or one contains the other.
type offsetRange struct {
	first event.Offset
	bits  uint8
}

func (r offsetRange) getEnd() event.Offset { return r.first + 1<<r.bits }

func (r offsetRange) containsRange(other offsetRange) bool {
	return r.first <= other.first && other.getEnd() <= r.getEnd()
}

func (r offsetRange) overlapsRange(other offsetRange) bool {
	return r.containsRange(other) || other.containsRange(r)
}

// runID names the index of one range of one history.
type runID struct {
	offsetRange
	// checksum is that of the batch with the last offset, and so covers the whole log up to it. A fork
	// has other IDs from where it differs, and a restored cluster keeps those before its restore.
	checksum event.Checksum
}

const runNameFormat = "v%d-%d-%d-%x"

func (id runID) String() string {
	return fmt.Sprintf(runNameFormat, formatVersion, id.bits, id.first, id.checksum)
}

// fileKind selects one of the two files of a run. Its values are part of the wire format.
type fileKind uint8

const (
	// fileEntries has an entry for each event with a key.
	fileEntries fileKind = iota
	// fileFences has the first entry of each page of fileEntries.
	fileFences
	fileKindCount
)

// fileID names one file of a run.
type fileID struct {
	run  runID
	kind fileKind
}

func (id fileID) String() string {
	return id.run.String() + [...]string{fileEntries: ".entries", fileFences: ".fences"}[id.kind]
}

// parseFencesName reverses fileID.String for fileFences.
func parseFencesName(name string) (id runID, isValid bool) {
	_, err := fmt.Sscanf(name, runNameFormat, new(int), &id.bits, &id.first, &id.checksum)
	return id, err == nil && name == fileID{id, fileFences}.String()
}
