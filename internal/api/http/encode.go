package httpapi

import (
	"net/http"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
)

// The field encoders take a prefix with the preceding punctuation and the field's name.

func appendStringField(buffer []byte, prefix, value string) []byte {
	// The error reports invalid UTF-8, which is replaced. Request IDs and header names have none.
	buffer, _ = jsontext.AppendQuote(append(buffer, prefix...), value)
	return buffer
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
	case problem.Trimmed:
		startOffset, _ := service.GetStartOffset(failure)
		buffer = appendIntegerField(buffer, `,"start_offset":`, startOffset)
		if version := problem.GetTrimmedVersion(failure); version > 0 {
			buffer = appendIntegerField(buffer, `,"version":`, int64(version))
		}
	case problem.OutcomeUnknown:
		buffer = append(buffer, `,"outcome":"unknown"`...)
	default:
		buffer = append(buffer, `,"outcome":"refused"`...)
	}
	buffer = appendIntegerField(buffer, `,"status":`, statusCode)
	buffer = appendStringField(buffer, `,"title":`, http.StatusText(statusCode))
	return append(buffer, "}\n"...)
}
