package httpapi

import (
	"net/url"
	"slices"

	"github.com/quorlog/quorlog/internal/api/eventjson"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

func parseEncoding(query url.Values) (eventjson.Encoding, error) {
	if !query.Has("encoding") {
		return eventjson.EncodingBase64, nil
	}
	name := query.Get("encoding")
	if !slices.Contains(eventjson.ListEncodings(), name) {
		return "", newParameterError("encoding", name, "json, text or base64")
	}
	return eventjson.Encoding(name), nil
}

// writeRecords writes each event of page as JSON, after what appendPrefix adds and before suffix.
func writeRecords(writer *chunkWriter, page service.Page, encoding eventjson.Encoding, appendPrefix, appendSuffix func([]byte, event.Offset) []byte) error {
	encoder := eventjson.Encoder{Encoding: encoding, Flush: func(buffer []byte) []byte {
		writer.buffer = buffer
		_ = writer.writeBuffer() // The writer reports the error again after the event.
		return writer.buffer
	}}
	for record, err := range page.IterateViews() {
		if err != nil {
			return err
		}
		writer.buffer = appendSuffix(encoder.AppendView(appendPrefix(writer.buffer, record.Offset), record), record.Offset)
		if err := writer.writeBufferIfFull(); err != nil {
			return err
		}
	}
	return nil
}

func appendNothing(buffer []byte, _ event.Offset) []byte { return buffer }
