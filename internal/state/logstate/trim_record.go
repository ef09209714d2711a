package logstate

import (
	"maps"
	"slices"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/wire"
)

const (
	trimVersion = 1
	// statedTrimVersion needs feature level 5.
	statedTrimVersion = 2
	// afterAllTopics sorts after every topic's name.
	afterAllTopics = "\xff"
)

// TrimRecord is the value of TrimKey.
type TrimRecord struct {
	// Last is the last removed batch.
	Last event.LogPosition
	// NamedCursors are the cursors and Kafka groups that the trim may pass.
	NamedCursors []string

	// PlanIndex is the batch at whose state Starts was computed. Unless it is 0, the record needs feature level 5, and has the fields below.
	PlanIndex event.Index
	// Subscriptions are readers that need no cursor in their topics.
	Subscriptions []Subscription
	// RunningNames are the NamedCursors of running groups without an offset. Those may have no cursor to mark as passed, so the next trim repeats the names.
	RunningNames []string
	// Starts has, by topic and partition, the offset after the last event that the trim removes, or 0 if it removes none.
	// It omits the topics that lose no event, and says nothing about those from FirstOmittedTopic on, or registered after PlanIndex.
	Starts            map[string][]event.Offset
	FirstOmittedTopic string
}

// Subscription states that a Kafka group reads all partitions of a topic.
type Subscription struct{ Group, Topic string }

func (r TrimRecord) getFeatureLevel() wire.FeatureLevel {
	if r.PlanIndex == 0 {
		return wire.FeatureLevel4
	}
	return wire.FeatureLevel5
}

// EncodeTrim returns the record of feature level 4.
//
//	version u8 = 1 | last removed batch, log position | (name bytes)...
func EncodeTrim(last event.LogPosition, namedCursors []string) []byte {
	encoder := wire.Encoder{Buffer: []byte{trimVersion}}
	last.Encode(&encoder)
	return appendNames(encoder, namedCursors)
}

func appendNames(encoder wire.Encoder, names []string) []byte {
	for _, name := range names {
		encoder.PutString(name)
	}
	return encoder.Buffer
}

// Encode is EncodeTrim without a PlanIndex, and otherwise returns:
//
//	version u8 = 2 | last removed batch, log position | plan index uvarint | subscription count uvarint | (group bytes | topic bytes)... |
//	running name count uvarint | (name bytes)... | first omitted topic bytes | topic count uvarint | topic... | (name bytes)...
//
//	topic: name bytes | partition count uvarint | (0, or 1 + the start of the log - that of the partition, uvarint)...
func (r TrimRecord) Encode() []byte {
	if r.PlanIndex == 0 {
		return EncodeTrim(r.Last, r.NamedCursors)
	}
	encoder := wire.Encoder{Buffer: []byte{statedTrimVersion}}
	r.Last.Encode(&encoder)
	encoder.PutUvarint(uint64(r.PlanIndex))
	encoder.PutUvarint(uint64(len(r.Subscriptions)))
	for _, subscription := range r.Subscriptions {
		encoder.PutString(subscription.Group)
		encoder.PutString(subscription.Topic)
	}
	encoder.PutUvarint(uint64(len(r.RunningNames)))
	encoder.Buffer = appendNames(encoder, r.RunningNames)
	encoder.PutString(r.FirstOmittedTopic)
	encoder.PutUvarint(uint64(len(r.Starts)))
	for _, topic := range slices.Sorted(maps.Keys(r.Starts)) {
		r.encodeStarts(&encoder, topic)
	}
	return appendNames(encoder, r.NamedCursors)
}

func (r TrimRecord) encodeStarts(encoder *wire.Encoder, topic string) {
	encoder.PutString(topic)
	encoder.PutUvarint(uint64(len(r.Starts[topic])))
	for _, startOffset := range r.Starts[topic] {
		if startOffset == 0 {
			encoder.PutUvarint(0)
		} else {
			encoder.PutUvarint(uint64(1 + r.Last.EndOffset - startOffset))
		}
	}
}

// limitSize omits the subscriptions and then the last topics, so that the record fits MaxValueBytes.
func (r *TrimRecord) limitSize() {
	if len(r.Encode()) > MaxValueBytes {
		r.Subscriptions = nil
	}
	excessBytes := len(r.Encode()) - MaxValueBytes
	for _, topic := range slices.Backward(slices.Sorted(maps.Keys(r.Starts))) {
		if excessBytes <= 0 {
			return
		}
		var omitted wire.Encoder
		r.encodeStarts(&omitted, topic)
		delete(r.Starts, topic)
		// A name has a length prefix of up to 2 bytes.
		excessBytes, r.FirstOmittedTopic = excessBytes-len(omitted.Buffer)+len(topic)+1-len(r.FirstOmittedTopic), topic
	}
}

// DecodeTrimRecord reverses TrimRecord.Encode.
func DecodeTrimRecord(value []byte) (record TrimRecord, _ error) {
	decoder := wire.NewDecoder(value)
	version := decoder.ReadUint8()
	if version != trimVersion {
		decoder.CheckVersion("trim", uint32(version), statedTrimVersion)
	}
	if record.Last = event.DecodeLogPosition(decoder); version == statedTrimVersion {
		record.decodeStatements(decoder)
	}
	for decoder.Len() > 0 && decoder.Err() == nil {
		record.NamedCursors = append(record.NamedCursors, decoder.ReadString())
	}
	return record, decoder.Finish()
}

func (r *TrimRecord) decodeStatements(decoder *wire.Decoder) {
	if r.PlanIndex = event.Index(decoder.ReadUvarint()); r.PlanIndex == 0 {
		decoder.Failf("a trim of version %d has the plan index 0", statedTrimVersion)
	}
	for range decoder.ReadCount() {
		r.Subscriptions = append(r.Subscriptions, Subscription{Group: decoder.ReadString(), Topic: decoder.ReadString()})
	}
	for range decoder.ReadCount() {
		r.RunningNames = append(r.RunningNames, decoder.ReadString())
	}
	r.FirstOmittedTopic, r.Starts = decoder.ReadString(), map[string][]event.Offset{}
	for range decoder.ReadCount() {
		topic := decoder.ReadString()
		starts := make([]event.Offset, min(decoder.ReadCount(), event.MaxPartitionCount))
		for i := range starts {
			if distance := event.Offset(decoder.ReadUvarint()); distance > r.Last.EndOffset {
				decoder.Failf("partition %d of topic %.300q starts %d events before offset %d", i, topic, distance-1, r.Last.EndOffset)
			} else if distance > 0 {
				starts[i] = 1 + r.Last.EndOffset - distance
			}
		}
		r.Starts[topic] = starts
	}
}
