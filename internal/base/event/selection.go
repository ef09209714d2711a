package event

import (
	"iter"

	"github.com/quorlog/quorlog/internal/base/wire"
)

// Selection holds copies of the events that a Filter selected from consecutive batches.
type Selection struct {
	// LogPosition describes the last scanned batch that has events, so that a reader can pin the history.
	LogPosition LogPosition
	// LogPositionAppend is the last append of that batch, which the leader confirms without the archive. It may be zero.
	LogPositionAppend LogPositionAppend
	// Encoded is a concatenation of:
	//
	//	offset uvarint | timestamp i64 | request ID bytes | [positionMarker u8 | index uvarint | count uvarint] |
	//	[extensionMarker u8 | topicPartition | writer bytes] | [versionMarker u8 | version uvarint] | event
	//
	// The extension is present if the event has a topic or a writer.
	// The position is present if the event's append has several events.
	Encoded []byte
}

// LogPositionAppend identifies the last append of a batch.
type LogPositionAppend struct {
	RequestID string
	Offset    Offset
	// IsSelected is true if the Selection has one of its events. It is not encoded.
	IsSelected bool
}

// NewLogPositionAppend returns zero for a nil batch, and for one without events.
func NewLogPositionAppend(batch Batch) LogPositionAppend {
	var last DirectoryEntry
	if batch != nil {
		for stored := range batch.Directory() {
			last = stored
		}
	}
	return LogPositionAppend{RequestID: string(last.RequestID), Offset: last.Offset}
}

// The markers are invalid as the flags that start an event.
const (
	extensionMarker = 1 << 7
	positionMarker  = extensionMarker + 1
	// versionMarker needs wire version 4.
	versionMarker = extensionMarker + 2
)

// Add copies record.
func (s *Selection) Add(record *RecordView) {
	encoder := wire.Encoder{Buffer: s.Encoded}
	encoder.PutUvarint(uint64(record.Offset))
	encoder.PutUint64(uint64(record.Timestamp))
	encoder.PutString(record.RequestID)
	if position := record.AppendPosition; position.Count > 0 {
		encoder.PutUint8(positionMarker)
		encoder.PutUvarint(uint64(position.Index))
		encoder.PutUvarint(uint64(position.Count))
	}
	if target := record.getTopicPartition(); target.topic != "" || record.Writer != "" {
		encoder.PutUint8(extensionMarker)
		target.encode(&encoder)
		encoder.PutString(record.Writer)
	}
	if record.Version != 0 {
		encoder.PutUint8(versionMarker)
		encoder.PutUvarint(record.Version)
	}
	if encoder.PutRaw(record.encoded); record.encoded == nil {
		record.encode(&encoder)
	}
	s.Encoded = encoder.Buffer
}

// Records iterates over the events, whose byte slices alias Encoded. It yields an error, and
// ends, unless their offsets ascend within [from, end).
func (s *Selection) Records(from, end Offset) iter.Seq2[Record, error] {
	return DecodeRecords(s.IterateViews(from, end))
}

// IterateViews is Records that yields the same RecordView with new content each time.
func (s *Selection) IterateViews(from, end Offset) iter.Seq2[*RecordView, error] {
	return func(yield func(*RecordView, error) bool) {
		var view RecordView
		for decoder, next := wire.NewDecoder(s.Encoded), from; decoder.Len() > 0; {
			if view.scanSelected(decoder); view.Offset < next || view.Offset >= end {
				decoder.Failf("offset %d is outside [%d, %d)", view.Offset, next, end)
			}
			if next = view.Offset + 1; !yield(&view, decoder.Err()) {
				return
			}
		}
	}
}

// scanSelected reads what Selection.Add wrote.
func (v *RecordView) scanSelected(decoder *wire.Decoder) {
	v.Offset, v.Timestamp, v.RequestID, v.Writer = Offset(decoder.ReadUvarint()), Timestamp(decoder.ReadUint64()), decoder.ReadAliasedString(), ""
	v.AppendPosition = AppendPosition{}
	if remaining := decoder.GetRemaining(); len(remaining) > 0 && remaining[0] == positionMarker {
		decoder.ReadUint8()
		index, count := decoder.ReadUvarint(), decoder.ReadUvarint()
		if v.AppendPosition = newAppendPosition(Offset(index), int(count)); index >= count || uint64(v.AppendPosition.Count) != count {
			decoder.Failf("the event at offset %d has index %d in an append of %d events", v.Offset, index, count)
		}
	}
	var target topicPartition
	if remaining := decoder.GetRemaining(); len(remaining) > 0 && remaining[0] == extensionMarker {
		decoder.ReadUint8()
		target, v.Writer = decodeTopicPartition(decoder), decoder.ReadAliasedString()
		if target.topic == WholeLogTopic || target.topic == "" && (v.Writer == "" || !target.partition.IsZero()) {
			decoder.Failf("the event at offset %d has a redundant topic or partition", v.Offset)
		}
	}
	var version uint64
	if remaining := decoder.GetRemaining(); len(remaining) > 0 && remaining[0] == versionMarker {
		decoder.ReadUint8()
		version = decoder.ReadUvarint()
	}
	v.scanEvent(decoder)
	v.Topic, v.ProducerPartition, v.Version = target.topic, target.partition, version
}

// OmitVersions returns a selection that clients of wire version 3 can decode. That is s if none of its events has a version.
func (s *Selection) OmitVersions() *Selection {
	var view RecordView
	for decoder := wire.NewDecoder(s.Encoded); decoder.Len() > 0 && view.Version == 0; {
		view.scanSelected(decoder)
	}
	if view.Version == 0 {
		return s
	}
	converted := &Selection{LogPosition: s.LogPosition, LogPositionAppend: s.LogPositionAppend, Encoded: make([]byte, 0, len(s.Encoded))}
	for decoder := wire.NewDecoder(s.Encoded); decoder.Len() > 0; converted.Add(&view) {
		view.scanSelected(decoder)
		view.Version = 0
	}
	return converted
}
