package logstate

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

const (
	// TrimKey holds the latest trim. It needs feature level 4.
	TrimKey     = ArchivePrefix + "trim"
	trimVersion = 1
)

// Trim states that the log starts after a batch. The zero value is a log that was never trimmed.
type Trim struct {
	// Last is the last removed batch. Its EndOffset is the first offset that can be read.
	Last event.LogPosition
	// RecordIndex is the batch with the trim's record.
	RecordIndex event.Index
}

// EncodeTrim returns the value of TrimKey. namedCursors are the cursors and Kafka groups that the trim may pass.
//
//	version u8 | last removed batch, log position | (name bytes)...
func EncodeTrim(last event.LogPosition, namedCursors []string) []byte {
	encoder := wire.Encoder{Buffer: []byte{trimVersion}}
	last.Encode(&encoder)
	for _, name := range namedCursors {
		encoder.PutString(name)
	}
	return encoder.Buffer
}

// DecodeTrim reverses EncodeTrim.
func DecodeTrim(value []byte) (last event.LogPosition, namedCursors []string, _ error) {
	decoder := wire.NewDecoder(value)
	decoder.ReadVersion("trim", trimVersion)
	for last = event.DecodeLogPosition(decoder); decoder.Len() > 0 && decoder.Err() == nil; {
		namedCursors = append(namedCursors, decoder.ReadString())
	}
	return last, namedCursors, decoder.Finish()
}

// FindTrim takes the result of a list of TrimKey.
func FindTrim(entries ...service.StateEntry) Trim {
	for _, entry := range entries {
		if last, _, err := DecodeTrim(entry.Value); entry.Key == TrimKey && err == nil {
			return Trim{Last: last, RecordIndex: entry.Version}
		}
	}
	return Trim{}
}

// GetTrim returns the latest trim.
func (m *Machine) GetTrim() Trim { return m.trim }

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
	last, namedCursors, err := DecodeTrim(value)
	isAdvance := last.Index > m.trim.Last.Index && last.EndOffset >= m.trim.Last.EndOffset
	isCommitted := last.Index < m.logPosition.Index && last.EndOffset <= m.logPosition.EndOffset
	if err != nil || m.featureLevel < wire.FeatureLevel4 || !isAdvance || !isCommitted {
		return false
	}
	return !slices.ContainsFunc(m.ListPassedCursors(last.EndOffset), func(passed service.PassedCursor) bool {
		return !IsCursorNamed(passed.Name, namedCursors)
	})
}

// applyTrim follows a write of TrimKey.
func (m *Machine) applyTrim() {
	m.trim = FindTrim(m.entries[TrimKey])
	for _, ends := range m.topicEnds {
		for i := range ends.partitions {
			ends.partitions[i].StartOffset = min(ends.partitions[i].EndOffset, m.trim.Last.EndOffset)
		}
	}
}

// ListPassedCursors returns, lowest first, the cursors whose readers may lose events if the log starts at startOffset.
// A cursor that an earlier trim has passed, and one of a Kafka partition without later records, lose none.
func (m *Machine) ListPassedCursors(startOffset event.Offset) (passed []service.PassedCursor) {
	for key, entry := range m.entries {
		name, isCursor := strings.CutPrefix(key, CursorPrefix)
		if !isCursor {
			continue
		}
		_, topic, partition := ParseCursorName(name)
		ends, nextOffset := m.GetTopicEnds(topic), decodeCursorValue(entry).NextOffset
		if len(ends.Partitions) > 0 && int(partition) >= len(ends.Partitions) {
			ends = m.GetTopicEnds(event.WholeLogTopic)
		}
		endOffset := max(ends.GetPartition(event.Partition(partition)).EndOffset, ends.CountedFrom)
		if nextOffset >= m.getCursorStart(topic, ends, event.Partition(partition)) && nextOffset < min(endOffset, startOffset) {
			passed = append(passed, service.PassedCursor{Name: name, NextOffset: nextOffset})
		}
	}
	slices.SortFunc(passed, func(a, b service.PassedCursor) int {
		return cmp.Or(cmp.Compare(a.NextOffset, b.NextOffset), cmp.Compare(a.Name, b.Name))
	})
	return passed
}

// getCursorStart returns the lowest offset from which a reader of the partition has lost no event.
func (m *Machine) getCursorStart(topic string, ends service.TopicEnds, partition event.Partition) event.Offset {
	startOffset := ends.GetStartOffset(partition)
	if registered, err := DecodeTopic(m.entries[TopicPrefix+topic]); err == nil && startOffset <= registered.FirstOffset {
		return 0
	}
	return startOffset
}

// IsCursorNamed reports whether names has the cursor, or its Kafka group.
func IsCursorNamed(name string, names []string) bool {
	group, _, _ := ParseCursorName(name)
	return slices.Contains(names, name) || slices.Contains(names, group)
}

var partitionCursorName = regexp.MustCompile(`^(.+)@([^@:]+):(0|[1-9][0-9]{0,8})$`)

// ParseCursorName splits GROUP@TOPIC:PARTITION, the name of a Kafka group's offset. Any other name is
// its own group, with the whole log as its topic.
func ParseCursorName(name string) (group, topic string, partition int32) {
	parts := partitionCursorName.FindStringSubmatch(name)
	if parts == nil || parts[2] == event.WholeLogTopic || event.ValidateTopic(parts[2]) != nil {
		return name, event.WholeLogTopic, 0
	}
	index, _ := strconv.Atoi(parts[3]) // It has at most nine digits.
	return parts[1], parts[2], int32(index)
}
