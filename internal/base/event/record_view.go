package event

import (
	"iter"
	"strings"
	"unicode/utf8"

	"github.com/quorlog/quorlog/internal/base/wire"
)

// MaxEventHeaders is the highest header count within MaxEventBytes.
const MaxEventHeaders = MaxEventBytes / HeaderOverheadBytes

// RecordView is a Record whose headers may still be encoded, so that it takes no memory of its own.
// A header of 2 encoded bytes takes 48 as a Header. Use IterateHeaders, because Headers may be nil.
// RequestID, Topic and Writer alias the batch or its payloads, as Data does.
type RecordView struct {
	Record
	// encoded is the whole event. It is nil, like the other fields, unless scanEvent filled the view.
	encoded        []byte
	encodedHeaders []byte
	hasNullValue   bool
	// headerBytes is the share of the headers in Size.
	headerCount, headerBytes int
}

// Size is Event.Size.
func (v *RecordView) Size() int { return v.Event.Size() + v.headerBytes }

// CountHeaders returns the number of values that IterateHeaders yields.
func (v *RecordView) CountHeaders() int { return len(v.Headers) + v.headerCount }

// IterateHeaders yields headers whose names and values alias the encoded event.
func (v *RecordView) IterateHeaders(yield func(Header) bool) {
	decoder := wire.NewDecoder(v.encodedHeaders)
	for i := range v.CountHeaders() {
		var header Header
		if i < len(v.Headers) {
			header = v.Headers[i]
		} else {
			header = readHeader(decoder, v.hasNullValue)
		}
		if !yield(header) {
			return
		}
	}
}

// decodeRecord returns the record with its Headers. scanEvent has filled the view.
func (v *RecordView) decodeRecord() Record {
	record := v.Record
	if v.headerCount > 0 {
		record.Headers = make([]Header, 0, v.headerCount)
		for header := range v.IterateHeaders {
			header.Name = strings.Clone(header.Name)
			record.Headers = append(record.Headers, header)
		}
	}
	return record
}

// DecodeRecords converts views, which come from this package, to records with Headers.
func DecodeRecords(views iter.Seq2[*RecordView, error]) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		var previous struct{ requestID, topic, writer string }
		for view, err := range views {
			if err != nil {
				yield(Record{}, err)
				return
			}
			record := view.decodeRecord()
			record.RequestID = cloneIfChanged(previous.requestID, view.RequestID)
			record.Topic, record.Writer = cloneIfChanged(previous.topic, view.Topic), cloneIfChanged(previous.writer, view.Writer)
			previous.requestID, previous.topic, previous.writer = record.RequestID, record.Topic, record.Writer
			if !yield(record, nil) {
				return
			}
		}
	}
}

func cloneIfChanged(previous, aliased string) string {
	if previous == aliased {
		return previous
	}
	return strings.Clone(aliased)
}

func (v *RecordView) hasValidHeaderNames() bool {
	for header := range v.IterateHeaders {
		if !utf8.ValidString(header.Name) {
			return false
		}
	}
	return true
}

// scanEvent verifies the encoding of the next event, and replaces the view's. It allocates nothing.
func (v *RecordView) scanEvent(decoder *wire.Decoder) {
	start := decoder.GetRemaining()
	v.Event, v.encodedHeaders, v.headerCount, v.headerBytes = Event{}, nil, 0, 0
	flags := decoder.ReadUint8()
	if flags >= firstUnknownFlag || flags&(flagHeaders|flagNullHeaderValue) == flagNullHeaderValue {
		decoder.Failf("event has invalid flags %#x", flags)
	}
	if flags&flagProducerTime != 0 {
		if v.ProducerTime = NewProducerTime(int64(decoder.ReadUvarint())); v.ProducerTime.IsZero() {
			decoder.Failf("event has a negative producer time")
		}
	}
	if flags&flagKey != 0 {
		v.Key = decoder.ReadBytes()
	}
	if flags&flagHeaders != 0 {
		v.hasNullValue = flags&flagNullHeaderValue != 0
		v.scanHeaders(decoder)
	}
	if v.IsDataNull = flags&flagNullData != 0; !v.IsDataNull {
		v.Data = decoder.ReadBytes()
	}
	v.encoded = start[:len(start)-decoder.Len()]
}

func (v *RecordView) scanHeaders(decoder *wire.Decoder) {
	headerCount := decoder.ReadCount()
	if headerCount == 0 || headerCount > MaxEventHeaders {
		decoder.Failf("event has the headers flag and %d headers", headerCount)
		return
	}
	v.encodedHeaders, v.headerCount = decoder.GetRemaining(), headerCount
	hasNullValue := false
	for range headerCount {
		header := readHeader(decoder, v.hasNullValue)
		v.headerBytes, hasNullValue = v.headerBytes+getHeaderSize(&header), hasNullValue || header.IsValueNull
	}
	if v.hasNullValue && !hasNullValue {
		decoder.Failf("event has the null header value flag and no such value")
	}
}

func readHeader(decoder *wire.Decoder, hasNullValue bool) (header Header) {
	header.Name = decoder.ReadAliasedString()
	if header.IsValueNull = hasNullValue && decoder.ReadBool(); !header.IsValueNull {
		header.Value = decoder.ReadBytes()
	}
	return header
}
