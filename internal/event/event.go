package event

import "github.com/quorlog/quorlog/internal/wire"

// Header is one named value of an event. Names may repeat.
type Header struct {
	Name  string
	Value []byte
}

// Event is what a producer stores.
type Event struct {
	Data []byte
	// Key is nil when the event has no key. An empty key is distinct from none.
	Key     []byte
	Headers []Header
}

// Record is a committed event with what the log assigned to it.
type Record struct {
	Event
	Offset    Offset
	RequestID string
	Timestamp Timestamp
}

// An encoded event:
//
//	flags u8 | [key bytes] | [header count, (name bytes, value bytes)...] | data bytes
//
// The bracketed parts are present when their flag is set. Other flag bits must be zero.
// Each event has one encoding, so equal events have equal content hashes.
const (
	flagKey = 1 << iota
	flagHeaders
)

// headerOverheadBytes is charged for each header, so that empty headers are not free.
const headerOverheadBytes = 8

// Size returns the byte count that MaxEventBytes and MaxAppendBytes limit.
func (e Event) Size() int {
	size := len(e.Data) + len(e.Key)
	for _, header := range e.Headers {
		size += len(header.Name) + len(header.Value) + headerOverheadBytes
	}
	return size
}

func (e Event) encode(encoder *wire.Encoder) {
	var flags uint8
	if e.Key != nil {
		flags |= flagKey
	}
	if len(e.Headers) > 0 {
		flags |= flagHeaders
	}
	encoder.PutUint8(flags)
	if flags&flagKey != 0 {
		encoder.PutBytes(e.Key)
	}
	if flags&flagHeaders != 0 {
		encoder.PutUvarint(uint64(len(e.Headers)))
		for _, header := range e.Headers {
			encoder.PutString(header.Name)
			encoder.PutBytes(header.Value)
		}
	}
	encoder.PutBytes(e.Data)
}

func decodeEvent(decoder *wire.Decoder) (decoded Event) {
	flags := decoder.ReadUint8()
	if flags&^(flagKey|flagHeaders) != 0 {
		decoder.Failf("event has unknown flags %#x", flags)
	}
	if flags&flagKey != 0 {
		decoded.Key = decoder.ReadBytes()
	}
	if flags&flagHeaders != 0 {
		headerCount := decoder.ReadCount()
		if headerCount == 0 || headerCount > MaxEventBytes/headerOverheadBytes {
			decoder.Failf("event has the headers flag and %d headers", headerCount)
			return Event{}
		}
		decoded.Headers = make([]Header, headerCount)
		for i := range decoded.Headers {
			decoded.Headers[i] = Header{Name: decoder.ReadString(), Value: decoder.ReadBytes()}
		}
	}
	decoded.Data = decoder.ReadBytes()
	return decoded
}
