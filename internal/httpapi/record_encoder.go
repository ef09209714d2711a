package httpapi

import (
	"slices"
	"unicode/utf8"

	"github.com/segmentio/asm/base64"

	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/service"
)

// timestampLayout is RFC 3339 with a fixed width, so that timestamps also sort as strings.
const timestampLayout = "2006-01-02T15:04:05.000000000Z07:00"

// Long fields are encoded in pieces of these lengths. Each fits maxPieceBytes with the fields before it.
const (
	// valuePieceBytes is a multiple of 3, so that only the last piece has base64 padding.
	valuePieceBytes = 6 << 10
	// namePieceBytes can grow sixfold by escaping.
	namePieceBytes = 1 << 10
)

// RecordEncoder encodes events as JSON. It formats each timestamp once, and not once for each
// event of its batch. The zero value is ready to use.
type RecordEncoder struct {
	timestamp     event.Timestamp
	timestampText []byte
	// writer, unless nil, owns the buffer, and sends it even in the middle of an event.
	writer *chunkWriter
}

// AppendRecord appends the object of record to buffer.
func (e *RecordEncoder) AppendRecord(buffer []byte, record *event.Record) []byte {
	return e.appendView(buffer, &event.RecordView{Record: *record})
}

func (e *RecordEncoder) appendView(buffer []byte, record *event.RecordView) []byte {
	if record.Timestamp != e.timestamp || e.timestampText == nil {
		e.timestamp, e.timestampText = record.Timestamp, record.Timestamp.Time().AppendFormat(e.timestampText[:0], timestampLayout)
	}
	buffer = appendIntegerField(buffer, `{"offset":`, record.Offset)
	buffer = appendStringField(buffer, `,"request_id":`, record.RequestID)
	buffer = append(append(buffer, `,"timestamp":"`...), e.timestampText...)
	buffer = e.appendBytesField(buffer, `","data":`, record.Data, record.IsDataNull)
	if record.Key != nil {
		buffer = e.appendBytesField(buffer, `,"key":`, record.Key, false)
	}
	if record.CountHeaders() > 0 {
		prefix := `,"headers":[{"name":`
		for header := range record.IterateHeaders {
			buffer = e.appendBytesField(e.appendNameField(buffer, prefix, header.Name), `,"value":`, header.Value, header.IsValueNull)
			prefix = `},{"name":`
		}
		buffer = append(buffer, "}]"...)
	}
	if !record.ProducerTime.IsZero() {
		buffer = appendIntegerField(buffer, `,"producer_time_ms":`, record.ProducerTime.UnixMilli())
	}
	return append(buffer, '}')
}

// finishPiece returns the buffer in which to continue.
func (e *RecordEncoder) finishPiece(buffer []byte) []byte {
	if e.writer == nil || cap(buffer)-len(buffer) >= maxPieceBytes {
		return buffer
	}
	e.writer.buffer = buffer
	_ = e.writer.writeBuffer() // The writer reports the error again after the event.
	return e.writer.buffer
}

func (e *RecordEncoder) appendBytesField(buffer []byte, prefix string, value []byte, isNull bool) []byte {
	if buffer = append(buffer, prefix...); isNull {
		return e.finishPiece(append(buffer, "null"...))
	}
	for buffer = append(buffer, '"'); len(value) > valuePieceBytes; value = value[valuePieceBytes:] {
		buffer = e.finishPiece(appendBase64(buffer, value[:valuePieceBytes]))
	}
	return e.finishPiece(append(appendBase64(buffer, value), '"'))
}

func appendBase64(buffer, value []byte) []byte {
	start, length := len(buffer), base64.StdEncoding.EncodedLen(len(value))
	buffer = slices.Grow(buffer, length+1)[:start+length]
	base64.StdEncoding.Encode(buffer[start:], value)
	return buffer
}

func (e *RecordEncoder) appendNameField(buffer []byte, prefix, name string) []byte {
	if len(name) <= namePieceBytes {
		return e.finishPiece(appendStringField(buffer, prefix, name))
	}
	buffer = append(append(buffer, prefix...), '"')
	for len(name) > 0 {
		length := min(len(name), namePieceBytes)
		for length < min(len(name), namePieceBytes+utf8.UTFMax) && !utf8.RuneStart(name[length]) {
			length++
		}
		start := len(buffer)
		buffer, name = appendStringField(buffer, "", name[:length]), name[length:]
		// This removes the piece's own quotes.
		buffer = e.finishPiece(append(buffer[:start], buffer[start+1:len(buffer)-1]...))
	}
	return append(buffer, '"')
}

// writeRecords writes each event of page as JSON, after what appendPrefix adds and before suffix.
func writeRecords(writer *chunkWriter, page service.Page, appendPrefix func([]byte, event.Offset) []byte, suffix string) error {
	encoder := RecordEncoder{writer: writer}
	for record, err := range page.IterateViews() {
		if err != nil {
			return err
		}
		writer.buffer = append(encoder.appendView(appendPrefix(writer.buffer, record.Offset), record), suffix...)
		if err := writer.writeBufferIfFull(); err != nil {
			return err
		}
	}
	return nil
}
