package httpapi

import (
	"net/http"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/segmentio/asm/base64"

	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/problem"
	"github.com/quorlog/quorlog/internal/service"
)

// timestampLayout is RFC 3339 with a fixed width, so that timestamps also sort as strings.
const timestampLayout = "2006-01-02T15:04:05.000000000Z07:00"

// The field encoders take a prefix with the preceding punctuation and the field's name.

func appendStringField(buffer []byte, prefix, value string) []byte {
	// The error reports invalid UTF-8, which is replaced. Request IDs and header names have none.
	buffer, _ = jsontext.AppendQuote(append(buffer, prefix...), value)
	return buffer
}

func appendBytesField(buffer []byte, prefix string, value []byte) []byte {
	buffer = append(append(buffer, prefix...), '"')
	start, length := len(buffer), base64.StdEncoding.EncodedLen(len(value))
	buffer = slices.Grow(buffer, length+1)[:start+length]
	base64.StdEncoding.Encode(buffer[start:], value)
	return append(buffer, '"')
}

func appendNullableField(buffer []byte, prefix string, value []byte, isNull bool) []byte {
	if isNull {
		return append(append(buffer, prefix...), "null"...)
	}
	return appendBytesField(buffer, prefix, value)
}

func appendIntegerField[Integer int | int64 | event.Offset](buffer []byte, prefix string, value Integer) []byte {
	return strconv.AppendUint(append(buffer, prefix...), uint64(value), 10)
}

// appendReceipt appends one line of JSON.
func appendReceipt(buffer []byte, receipt event.Receipt, hasCount bool) []byte {
	buffer = appendIntegerField(buffer, `{"offset":`, receipt.Offset)
	if hasCount {
		buffer = appendIntegerField(buffer, `,"count":`, receipt.Count)
	}
	buffer = strconv.AppendBool(append(buffer, `,"duplicate":`...), receipt.Duplicate)
	return append(buffer, "}\n"...)
}

// appendProblem appends an RFC 9457 object as one line of JSON.
func appendProblem(buffer []byte, statusCode int, failure *problem.Error) []byte {
	buffer = appendStringField(buffer, `{"code":`, string(failure.Code))
	buffer = appendStringField(buffer, `,"detail":`, failure.Detail)
	switch failure.Code {
	case problem.NotFound:
	case problem.OutcomeUnknown:
		buffer = append(buffer, `,"outcome":"unknown"`...)
	default:
		buffer = append(buffer, `,"outcome":"refused"`...)
	}
	buffer = appendIntegerField(buffer, `,"status":`, statusCode)
	buffer = appendStringField(buffer, `,"title":`, http.StatusText(statusCode))
	return append(buffer, "}\n"...)
}

// RecordEncoder encodes events as JSON. It formats each timestamp once, and not once for each
// event of its batch. The zero value is ready to use.
type RecordEncoder struct {
	timestamp     event.Timestamp
	timestampText []byte
}

// AppendRecord appends the object of record to buffer.
func (e *RecordEncoder) AppendRecord(buffer []byte, record *event.Record) []byte {
	if record.Timestamp != e.timestamp || e.timestampText == nil {
		e.timestamp, e.timestampText = record.Timestamp, record.Timestamp.Time().AppendFormat(e.timestampText[:0], timestampLayout)
	}
	buffer = appendIntegerField(buffer, `{"offset":`, record.Offset)
	buffer = appendStringField(buffer, `,"request_id":`, record.RequestID)
	buffer = append(append(buffer, `,"timestamp":"`...), e.timestampText...)
	buffer = appendNullableField(buffer, `","data":`, record.Data, record.IsDataNull)
	if record.Key != nil {
		buffer = appendBytesField(buffer, `,"key":`, record.Key)
	}
	if len(record.Headers) > 0 {
		prefix := `,"headers":[{"name":`
		for _, header := range record.Headers {
			buffer = appendNullableField(appendStringField(buffer, prefix, header.Name), `,"value":`, header.Value, header.IsValueNull)
			prefix = `},{"name":`
		}
		buffer = append(buffer, "}]"...)
	}
	if !record.ProducerTime.IsZero() {
		buffer = appendIntegerField(buffer, `,"producer_time_ms":`, record.ProducerTime.UnixMilli())
	}
	return append(buffer, '}')
}

// writeRecords writes each event of page as JSON, after what appendPrefix adds and before suffix.
func writeRecords(writer *chunkWriter, page service.Page, appendPrefix func([]byte, event.Offset) []byte, suffix string) error {
	var encoder RecordEncoder
	for record, err := range page.Records() {
		if err != nil {
			return err
		}
		writer.buffer = append(encoder.AppendRecord(appendPrefix(writer.buffer, record.Offset), &record), suffix...)
		if err := writer.writeBufferIfFull(); err != nil {
			return err
		}
	}
	return nil
}
