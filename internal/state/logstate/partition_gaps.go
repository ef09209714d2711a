package logstate

import (
	"cmp"
	"slices"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// From feature level 5 the state keeps each partition's longest gaps, which a StartSearch could not cross in its time. A change of these limits needs a new level.
const (
	minGapEvents     = 1 << 14
	maxPartitionGaps = 4
)

// partitionGap is a range of offsets without an event of a partition. An event of the partition, or the uncounted range, ends at from unless that is 0.
type partitionGap struct{ from, end event.Offset }

func (g partitionGap) getLength() event.Offset { return g.end - g.from }

// addGaps precedes addTallies.
func (t *topicEnds) addGaps(tallies []event.PartitionTally, firstOffset event.Offset) {
	for _, tally := range tallies {
		index, gap := tally.PartitionHash%uint32(t.partitionCount), partitionGap{t.countedFrom, firstOffset}
		if t.partitions != nil {
			gap.from = max(gap.from, t.partitions[index].EndOffset)
		}
		if gap.from+minGapEvents > gap.end {
			continue
		}
		if t.gaps == nil {
			t.gaps = make([][]partitionGap, t.partitionCount)
		}
		if gaps := t.gaps[index]; !slices.Contains(gaps, gap) {
			gaps = append(gaps, gap)
			slices.SortStableFunc(gaps, func(a, b partitionGap) int { return cmp.Compare(b.getLength(), a.getLength()) })
			t.gaps[index] = gaps[:min(len(gaps), maxPartitionGaps)]
		}
	}
}

func (t *topicEnds) getGaps(index int) []partitionGap {
	if t.gaps == nil {
		return nil
	}
	return t.gaps[index]
}

// findRemovedEnd returns an offset at or after the end of the partition's last event before startOffset, and whether it is known to be that end.
func (t *topicEnds) findRemovedEnd(index int, startOffset event.Offset) (_ event.Offset, isExact bool) {
	endOffset := t.countedFrom
	if t.partitions != nil {
		endOffset = max(endOffset, t.partitions[index].EndOffset)
	}
	for _, gap := range t.getGaps(index) {
		if gap.from <= startOffset && startOffset <= gap.end {
			endOffset = gap.from
		}
	}
	return min(endOffset, startOffset), t.countedFrom < endOffset && endOffset <= startOffset
}

// removeGaps drops those that no trim after startOffset needs.
func (t *topicEnds) removeGaps(startOffset event.Offset) {
	for index, gaps := range t.gaps {
		t.gaps[index] = slices.DeleteFunc(gaps, func(gap partitionGap) bool { return gap.end <= startOffset })
	}
}

// encodeGaps writes:
//
//	gap count uvarint | (partition uvarint | from uvarint | length uvarint)...
func (t *topicEnds) encodeGaps(encoder *wire.Encoder) {
	gapCount := 0
	for _, gaps := range t.gaps {
		gapCount += len(gaps)
	}
	encoder.PutUvarint(uint64(gapCount))
	for index, gaps := range t.gaps {
		for _, gap := range gaps {
			encoder.PutUvarint(uint64(index))
			encoder.PutUvarint(uint64(gap.from))
			encoder.PutUvarint(uint64(gap.getLength()))
		}
	}
}

func (t *topicEnds) decodeGaps(decoder *wire.Decoder) {
	for range decoder.ReadCount() {
		index, from, length := decoder.ReadUvarint(), event.Offset(decoder.ReadUvarint()), event.Offset(decoder.ReadUvarint())
		if index >= uint64(t.partitionCount) || len(t.getGaps(int(index))) == maxPartitionGaps {
			decoder.Failf("partition %d of %d does not exist, or has more than %d gaps", index, t.partitionCount, maxPartitionGaps)
			return
		}
		if t.gaps == nil {
			t.gaps = make([][]partitionGap, t.partitionCount)
		}
		t.gaps[index] = append(t.gaps[index], partitionGap{from, from + length})
	}
}
