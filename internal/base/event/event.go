package event

import "github.com/quorlog/quorlog/internal/base/wire"

// Header is one named value of an event. Names may repeat.
type Header = struct {
	Name  string
	Value []byte
	// IsValueNull distinguishes a null Value from an empty one. It is ignored unless Value is empty.
	IsValueNull bool
}

// Event is what a producer stores.
type Event struct {
	Data []byte
	// Key is nil when the event has no key. An empty key is distinct from none.
	Key     []byte
	Headers []Header
	// Topic is optional, and part of the content. WholeLogTopic is stored as none.
	Topic string
	// ProducerTime is optional. It is part of the content, so a retry must repeat it.
	ProducerTime ProducerTime
	// Version is required in a versioned topic, and 0 in any other. It is 1 for the first event of Key, and the
	// event is stored only if the key's version is Version-1. It is part of the content.
	Version uint64
	// ProducerPartition is optional, and part of the content. It is ignored without a Topic.
	ProducerPartition ProducerPartition
	// IsDataNull distinguishes null Data, which is a tombstone in Kafka, from empty Data. It is
	// ignored unless Data is empty.
	IsDataNull bool
}

// Record is a committed event with what the log assigned to it.
type Record struct {
	Event
	Offset    Offset
	RequestID string
	Timestamp Timestamp
	// Writer is the Append.Writer of the attempt that stored the event.
	Writer string
	// AppendPosition locates the event in its append.
	AppendPosition AppendPosition
	// MovesCursor is set only in exports. See Batch.AppendMovingOffsets.
	MovesCursor bool
}

// AppendPosition is the index of an event among the Count events of its append. It is zero for an append
// of one event, and in a filtered page from a member of a wire version below 3.
type AppendPosition = struct{ Index, Count uint32 }

func newAppendPosition(index Offset, count int) AppendPosition {
	if count == 1 {
		return AppendPosition{}
	}
	return AppendPosition{Index: uint32(index), Count: uint32(count)}
}

// An encoded event, whose topic and partition are in the topic runs of its payload:
//
//	flags u8 | [producer time in ms uvarint] | [key bytes] | [header count, header...] | [data bytes]
//	header: name bytes | [is null bool] | [value bytes]
//
// The bracketed parts are present when their flag is set, and data and values unless they are null.
// Other flag bits must be zero.
// Each event has one encoding, so equal events have equal content hashes.
const (
	flagKey = 1 << iota
	flagHeaders
	flagNullHeaderValue
	flagNullData
	flagProducerTime
	firstUnknownFlag
)

// HeaderOverheadBytes is charged for each header, so that empty headers are not free.
const HeaderOverheadBytes = 8

const maxProducerTimeBytes = 9

// Size returns the byte count that MaxEventBytes and MaxAppendBytes limit. It excludes the topic.
func (e Event) Size() int {
	size := len(e.Data) + len(e.Key)
	if !e.ProducerTime.IsZero() {
		size += maxProducerTimeBytes
	}
	for _, header := range e.Headers {
		size += getHeaderSize(&header)
	}
	return size
}

func (e *Event) getFlags() (flags uint8) {
	if e.Key != nil {
		flags |= flagKey
	}
	for i := range e.Headers {
		if flags |= flagHeaders; hasNullValue(&e.Headers[i]) {
			flags |= flagNullHeaderValue
		}
	}
	if e.IsDataNull && len(e.Data) == 0 {
		flags |= flagNullData
	}
	if !e.ProducerTime.IsZero() {
		flags |= flagProducerTime
	}
	return flags
}

func getHeaderSize(h *Header) int { return len(h.Name) + len(h.Value) + HeaderOverheadBytes }

func hasNullValue(h *Header) bool { return h.IsValueNull && len(h.Value) == 0 }

func (e *Event) encode(encoder *wire.Encoder) {
	flags := e.getFlags()
	encoder.PutUint8(flags)
	if flags&flagProducerTime != 0 {
		encoder.PutUvarint(uint64(e.ProducerTime.UnixMilli()))
	}
	if flags&flagKey != 0 {
		encoder.PutBytes(e.Key)
	}
	if flags&flagHeaders != 0 {
		encoder.PutUvarint(uint64(len(e.Headers)))
		for _, header := range e.Headers {
			encoder.PutString(header.Name)
			if flags&flagNullHeaderValue != 0 {
				encoder.PutBool(hasNullValue(&header))
			}
			if !hasNullValue(&header) {
				encoder.PutBytes(header.Value)
			}
		}
	}
	if flags&flagNullData == 0 {
		encoder.PutBytes(e.Data)
	}
}
