package logstate

import (
	"slices"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// TrimKey holds the latest TrimRecord. It needs feature level 4.
const TrimKey = ArchivePrefix + "trim"

// Trim states that the log starts after a batch. The zero value is a log that was never trimmed.
type Trim struct {
	// Last is the last removed batch. Its EndOffset is the first offset that can be read.
	Last event.LogPosition
	// RecordIndex is the batch with the trim's record.
	RecordIndex event.Index
}

// FindTrim takes the result of a list of TrimKey.
func FindTrim(entries ...service.StateEntry) Trim {
	for _, entry := range entries {
		if record, err := DecodeTrimRecord(entry.Value); entry.Key == TrimKey && err == nil {
			return Trim{Last: record.Last, RecordIndex: entry.Version}
		}
	}
	return Trim{}
}

// GetTrim returns the latest trim.
func (m *Machine) GetTrim() Trim { return m.trim }

// GetTrimRecord returns the record of the latest trim, or zero.
func (m *Machine) GetTrimRecord() TrimRecord {
	record, _ := DecodeTrimRecord(m.entries[TrimKey].Value) // permitsTrim has decoded it.
	return record
}

// GetTrim is Machine.GetTrim. It does not block.
func (r *Replica) GetTrim() Trim { return *r.trim.Load() }

// publishTrimLocked follows each change of the machine.
func (r *Replica) publishTrimLocked() {
	if published := r.trim.Load(); published == nil || *published != r.machine.trim {
		r.trim.Store(new(r.machine.trim))
	}
}

// permitsTrim decides a write of TrimKey at its position in the log, so no cursor can move between the check and the trim.
func (m *Machine) permitsTrim(value []byte) bool {
	record, err := DecodeTrimRecord(value)
	last := record.Last
	isAdvance := last.Index > m.trim.Last.Index && last.EndOffset >= m.trim.Last.EndOffset
	isCommitted := last.Index < m.logPosition.Index && last.EndOffset <= m.logPosition.EndOffset
	if err != nil || m.featureLevel < record.getFeatureLevel() || !isAdvance || !isCommitted {
		return false
	}
	return !slices.ContainsFunc(m.ListPassedCursors(record), func(passed service.PassedCursor) bool {
		return !IsCursorNamed(passed.Name, record.NamedCursors)
	})
}

// applyTrim follows a write of TrimKey.
func (m *Machine) applyTrim() {
	record := m.GetTrimRecord()
	hasLevel5 := m.featureLevel >= wire.FeatureLevel5
	if hasLevel5 {
		m.markPassedCursors(m.ListPassedCursors(record), record.NamedCursors)
	}
	for name, ends := range m.topicEnds {
		if hasLevel5 {
			ends.setStarts(m.compareStarts(name, record))
			ends.removeGaps(record.Last.EndOffset)
			continue
		}
		for i := range ends.partitions {
			ends.partitions[i].StartOffset = min(ends.partitions[i].EndOffset, record.Last.EndOffset)
		}
	}
	m.trim = FindTrim(m.entries[TrimKey])
}
