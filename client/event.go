package client

import (
	"slices"
	"unsafe"

	"github.com/quorlog/quorlog/internal/base/event"
)

type (
	// Offset numbers events from 0, without gaps.
	Offset = event.Offset
	// Timestamp is nanoseconds since the Unix epoch. Its Time method returns a time.Time.
	Timestamp = event.Timestamp
	// ProducerTime is the time that a producer states for an event. The zero value is none, and the UnixMilli method then returns -1.
	ProducerTime = event.ProducerTime
)

// NewProducerTime takes milliseconds since the Unix epoch. A negative value gives the zero ProducerTime.
func NewProducerTime(unixMilli int64) ProducerTime { return event.NewProducerTime(unixMilli) }

// Limits on one append.
const (
	MaxRequestIDBytes = event.MaxRequestIDBytes
	MaxEventBytes     = event.MaxEventBytes
	MaxAppendBytes    = event.MaxAppendBytes
	MaxAppendEvents   = event.MaxAppendEvents
)

// Event is what a producer stores. All fields are optional. All are part of the content, so a retry must repeat them.
type Event struct {
	// Data is stored as empty if it is nil.
	Data []byte
	// Key is nil for an event without a key. An empty Key is distinct from none.
	Key     []byte
	Headers []Header
	// Topic is empty for an event without a topic. "events" names the whole log, and is stored as none.
	Topic string
	// ProducerTime is from [NewProducerTime].
	ProducerTime ProducerTime
	// Version is required in a versioned topic, and 0 in any other. The event is stored only if
	// Version is 1 more than the key's current version, which [Client.ReadLast] returns.
	Version uint64
	// ProducerPartition is from [NewProducerPartition]. It is ignored without a Topic.
	ProducerPartition ProducerPartition
	// IsDataNull makes the event a tombstone for Kafka consumers. It is ignored unless Data is empty.
	IsDataNull bool
}

// Size returns the byte count that [MaxEventBytes] and [MaxAppendBytes] limit. It excludes the topic.
func (e Event) Size() int { return event.Event(e).Size() }

// convertEvents shares the memory of events. The pointer conversion compiles only while both types have identical fields.
func convertEvents(events []Event) []event.Event {
	return unsafe.Slice((*event.Event)(unsafe.SliceData(events)), len(events))
}

// Header is one named value of an event.
type Header = struct {
	// Name is UTF-8. The headers of one event may repeat a name.
	Name  string
	Value []byte
	// IsValueNull distinguishes a null Value from an empty one. It is ignored unless Value is empty.
	IsValueNull bool
}

// Record is a committed event with what the log assigned to it.
type Record struct {
	Event
	Offset Offset
	// RequestID is that of the event's append.
	RequestID string
	// Timestamp is when the leader ordered the append. It never decreases along the log.
	Timestamp Timestamp
	// Writer is the name of the token that appended the event. It is empty in a cluster without credentials.
	Writer string
	// AppendPosition locates the event in its append.
	AppendPosition AppendPosition
	// MovesCursor is true if the event's append had a [CursorMove]. Only a read or tail without a filter sets it.
	// A leader of v0.4.0 did not record the append, so all that it committed together with a move have it.
	MovesCursor bool
}

// AppendPosition is the Index, from 0, of an event among the Count events of its append. It is zero for an append of one event.
type AppendPosition = struct{ Index, Count uint32 }

// assign sets each field in place, which saves a copy of the record. movingOffsets is from listMovingOffsets.
func (r *Record) assign(source *event.Record, movingOffsets []Offset) {
	_, r.MovesCursor = slices.BinarySearch(movingOffsets, source.Offset-Offset(source.AppendPosition.Index))
	r.Event, r.Offset, r.RequestID = Event(source.Event), source.Offset, source.RequestID
	r.Timestamp, r.Writer, r.AppendPosition = source.Timestamp, source.Writer, source.AppendPosition
}

// GetPartition returns the record's partition in a topic of partitionCount partitions, which is at least 1.
func (r *Record) GetPartition(partitionCount int) Partition {
	return r.getPartitionFields().GetPartition(partitionCount)
}

// GetPartitionHash returns the value whose remainder is [Record.GetPartition].
func (r *Record) GetPartitionHash() uint32 { return r.getPartitionFields().GetPartitionHash() }

func (r *Record) getPartitionFields() *event.Record {
	return &event.Record{Event: event.Event(r.Event), RequestID: r.RequestID}
}

// Receipt locates a committed append.
type Receipt struct {
	// Offset is that of the first event.
	Offset Offset
	// Count is the number of events.
	Count int
	// Duplicate is true if an earlier attempt stored the events, which may be an attempt of the same call.
	Duplicate bool
}
