package eventjson

import (
	"slices"
	"strconv"

	"github.com/segmentio/asm/base64"
	"github.com/segmentio/asm/utf8"

	"github.com/quorlog/quorlog/internal/base/event"
)

// timestampLayout is RFC 3339 with a fixed width, so that timestamps also sort as strings.
const timestampLayout = "2006-01-02T15:04:05.000000000Z07:00"

const (
	// MaxPieceBytes bounds what an Encoder appends between two checks of the buffer's free capacity.
	// Long fields are encoded in pieces of the following lengths, each of which fits with the fields before it.
	MaxPieceBytes = 12 << 10
	// valuePieceBytes is a multiple of 3, so that only the last piece has base64 padding.
	valuePieceBytes = 6 << 10
	// textPieceBytes can grow sixfold by escaping.
	textPieceBytes = 1 << 10
)

// Encoder encodes events as JSON objects without a line break. The zero value uses EncodingBase64.
type Encoder struct {
	Encoding Encoding
	// IncludesAppendPosition adds the fields with which an import recognizes a part of an append.
	IncludesAppendPosition bool
	// Flush, unless nil, receives a buffer with less than MaxPieceBytes of free capacity, even in
	// the middle of an event. It returns the buffer in which to continue.
	Flush func(buffer []byte) []byte

	// The events of a batch share a timestamp, which is formatted once.
	timestamp     event.Timestamp
	timestampText []byte
}

// AppendRecord appends the object of record to buffer.
func (e *Encoder) AppendRecord(buffer []byte, record *event.Record) []byte {
	return e.AppendView(buffer, &event.RecordView{Record: *record})
}

// AppendView appends the object of record to buffer.
func (e *Encoder) AppendView(buffer []byte, record *event.RecordView) []byte {
	if record.Timestamp != e.timestamp || e.timestampText == nil {
		e.timestamp, e.timestampText = record.Timestamp, record.Timestamp.Time().AppendFormat(e.timestampText[:0], timestampLayout)
	}
	buffer = strconv.AppendUint(append(buffer, `{"offset":`...), uint64(record.Offset), 10)
	buffer = appendText(e, append(buffer, `,"request_id":`...), record.RequestID)
	buffer = append(append(append(buffer, `,"timestamp":"`...), e.timestampText...), '"')
	if position := record.AppendPosition; e.IncludesAppendPosition {
		if position.Count > 0 {
			buffer = strconv.AppendUint(append(buffer, `,"append_index":`...), uint64(position.Index), 10)
		}
		buffer = strconv.AppendUint(append(buffer, `,"append_count":`...), uint64(max(position.Count, 1)), 10)
	}
	if record.MovesCursor {
		buffer = append(buffer, `,"moves_cursor":true`...)
	}
	if record.Topic != "" {
		buffer = appendText(e, append(buffer, `,"topic":`...), record.Topic)
	}
	if record.Version != 0 {
		buffer = strconv.AppendUint(append(buffer, `,"version":`...), record.Version, 10)
	}
	if record.Writer != "" {
		buffer = appendText(e, append(buffer, `,"writer":`...), record.Writer)
	}
	if e.Encoding == EncodingJSON && utf8.Valid(record.Data) && isEmbeddable(record.Data) {
		buffer = e.appendJSON(append(buffer, `,"data_json":`...), record.Data)
	} else {
		buffer = e.appendBytesField(append(buffer, `,"data`...), record.Data, record.IsDataNull)
	}
	if record.Key != nil {
		buffer = e.appendBytesField(append(buffer, `,"key`...), record.Key, false)
	}
	if record.CountHeaders() > 0 {
		prefix := `,"headers":[{"name":`
		for header := range record.IterateHeaders {
			buffer = appendText(e, append(e.finishPiece(buffer), prefix...), header.Name) // An empty header has no piece of its own.
			buffer = e.appendBytesField(append(buffer, `,"value`...), header.Value, header.IsValueNull)
			prefix = `},{"name":`
		}
		buffer = append(buffer, "}]"...)
	}
	if !record.ProducerTime.IsZero() {
		buffer = strconv.AppendInt(append(buffer, `,"producer_time_ms":`...), record.ProducerTime.UnixMilli(), 10)
	}
	if !record.ProducerPartition.IsZero() {
		buffer = strconv.AppendInt(append(buffer, `,"producer_partition":`...), int64(record.ProducerPartition.Index()), 10)
	}
	return append(buffer, '}')
}

// finishPiece returns the buffer in which to continue.
func (e *Encoder) finishPiece(buffer []byte) []byte {
	if e.Flush == nil || cap(buffer)-len(buffer) >= MaxPieceBytes {
		return buffer
	}
	return e.Flush(buffer)
}

// appendBytesField takes a buffer that ends with the field's name, without its suffix and closing quote.
func (e *Encoder) appendBytesField(buffer, value []byte, isNull bool) []byte {
	switch {
	case isNull && len(value) == 0:
		return e.finishPiece(append(buffer, `":null`...))
	case e.Encoding != EncodingText && e.Encoding != EncodingJSON:
		return e.appendBase64(append(buffer, `":`...), value)
	case utf8.Valid(value):
		return appendText(e, append(buffer, `_text":`...), value)
	}
	return e.appendBase64(append(buffer, `_base64":`...), value)
}

func (e *Encoder) appendJSON(buffer, value []byte) []byte {
	for piece := range slices.Chunk(value, valuePieceBytes) {
		buffer = e.finishPiece(append(buffer, piece...))
	}
	return buffer
}

func (e *Encoder) appendBase64(buffer, value []byte) []byte {
	buffer = append(buffer, '"')
	for piece := range slices.Chunk(value, valuePieceBytes) {
		start, length := len(buffer), base64.StdEncoding.EncodedLen(len(piece))
		buffer = slices.Grow(buffer, length+1)[:start+length]
		base64.StdEncoding.Encode(buffer[start:], piece)
		buffer = e.finishPiece(buffer)
	}
	return append(buffer, '"')
}

// appendText requires valid UTF-8.
func appendText[Text string | []byte](e *Encoder, buffer []byte, text Text) []byte {
	buffer = append(buffer, '"')
	for len(text) > 0 {
		length := min(len(text), textPieceBytes)
		buffer, text = e.finishPiece(appendEscaped(buffer, text[:length])), text[length:]
	}
	return append(buffer, '"')
}
