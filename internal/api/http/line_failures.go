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

// findStatedIDs returns the request IDs in a line that was not decoded. It does not parse the line, because a
// syntax error or a gap may precede the request_id. A nested field counts only if the nesting is ambiguous.
func findStatedIDs(line []byte) (requestIDs []string) {
	const fieldName = `"request_id"`
	var outerIDs []string
	nesting := nestingScanner{}
	for len(line) > 0 {
		var prefix []byte
		prefix, line, _ = bytes.Cut(line, []byte(fieldName))
		nesting.scanBytes(prefix)
		isOuter := nesting.depth == 1 && !nesting.isInString
		nesting.scanBytes([]byte(fieldName))
		if requestID, isValid := decodeIDValue(line); isValid {
			if requestIDs = addStatedID(requestIDs, requestID); isOuter {
				outerIDs = addStatedID(outerIDs, requestID)
			}
		}
	}
	if nesting.depth == 0 && !nesting.isInString && !nesting.hasClosedTooMany {
		return outerIDs
	}
	return requestIDs
}

// addStatedID keeps the first IDs and the last one, because a line's own precedes or follows its events.
func addStatedID(requestIDs []string, requestID string) []string {
	return append(requestIDs[:min(len(requestIDs), maxStatedIDs-1)], requestID)
}

// decodeIDValue takes the text after a field's name.
func decodeIDValue(text []byte) (requestID string, isValid bool) {
	value, isField := bytes.CutPrefix(bytes.TrimLeft(text, " \t\r"), []byte(":"))
	if !isField {
		return "", false
	}
	token, err := jsontext.NewDecoder(bytes.NewBuffer(value[:min(len(value), maxIDFieldBytes)])).ReadToken()
	if err != nil || token.Kind() != '"' {
		return "", false
	}
	return token.String(), event.ValidateRequestID("request_id", token.String()) == nil
}

// nestingScanner follows the brackets and strings of text that need not be valid JSON.
type nestingScanner struct {
	depth                                   int
	isInString, isEscaped, hasClosedTooMany bool
}

func (s *nestingScanner) scanBytes(text []byte) {
	for _, character := range text {
		switch {
		case s.isEscaped:
			s.isEscaped = false
		case character == '"':
			s.isInString = !s.isInString
		case s.isInString:
			s.isEscaped = character == '\\'
		case character == '{' || character == '[':
			s.depth++
		case character == '}' || character == ']':
			s.depth--
			s.hasClosedTooMany = s.hasClosedTooMany || s.depth < 0
		}
	}
}
