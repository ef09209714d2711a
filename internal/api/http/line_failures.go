package httpapi

import (
	"bytes"
	"hash/maphash"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/quorlog/quorlog/internal/base/event"
)

const (
	// failedIDBytes approximates an entry of failedIDs.
	failedIDBytes = 32
	// maxIDFieldBytes exceeds a request_id or after field in which every byte is escaped.
	maxIDFieldBytes = 8 * event.MaxRequestIDBytes
)

var failedIDSeed = maphash.MakeSeed()

// failedIDs holds the request IDs whose latest line in an upload got no receipt. It stores hashes,
// which bounds its memory. A collision can refuse a line, and cannot store one.
type failedIDs map[uint64]struct{}

func (f failedIDs) recordResult(requestID string, hasFailed bool) {
	if hasFailed {
		f[maphash.String(failedIDSeed, requestID)] = struct{}{}
	} else if len(f) > 0 {
		delete(f, maphash.String(failedIDSeed, requestID))
	}
}

func (f failedIDs) contains(requestID string) bool {
	if requestID == "" || len(f) == 0 {
		return false
	}
	_, exists := f[maphash.String(failedIDSeed, requestID)]
	return exists
}

func (f failedIDs) getByteCount() int { return len(f) * failedIDBytes }

// findStatedIDs returns the request IDs in a line that was not decoded. It does not parse the line
// from its start, because a syntax error or a gap may precede the request_id.
func findStatedIDs(line []byte) (requestIDs []string) {
	for fieldCount := 0; fieldCount < maxStatedIDs && len(line) > 0; {
		_, line, _ = bytes.Cut(line, []byte(`"request_id"`))
		value, isField := bytes.CutPrefix(bytes.TrimLeft(line, " \t\r"), []byte(":"))
		if !isField {
			continue
		}
		fieldCount++
		token, err := jsontext.NewDecoder(bytes.NewReader(value[:min(len(value), maxIDFieldBytes)])).ReadToken()
		if err == nil && token.Kind() == '"' && event.ValidateRequestID("request_id", token.String()) == nil {
			requestIDs = append(requestIDs, token.String())
		}
	}
	return requestIDs
}
