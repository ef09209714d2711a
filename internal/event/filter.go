package event

import (
	"bytes"
	"strings"

	"github.com/quorlog/quorlog/internal/problem"
	"github.com/quorlog/quorlog/internal/wire"
)

// Limits on a Filter.
const (
	MaxFilterHeaders = 16
	MaxFilterBytes   = 4 << 10
)

// Filter selects the events that meet all its conditions. The zero value selects every event.
type Filter struct {
	// KeyPrefix, unless empty, must start the event's key.
	KeyPrefix []byte
	// Each of Headers must equal one of the event's. A nil Value matches any value.
	Headers []Header
}

// ParseFilter takes each header as NAME=VALUE, or as NAME for any value. Its errors are *problem.Error.
func ParseFilter(keyPrefix string, headers []string) (filter Filter, err error) {
	if keyPrefix != "" {
		filter.KeyPrefix = []byte(keyPrefix)
	}
	for _, text := range headers {
		name, value, hasValue := strings.Cut(text, "=")
		if name == "" {
			return Filter{}, problem.Errorf(problem.InvalidRequest, "header is %.100q; use NAME=VALUE, or NAME for any value", text)
		}
		header := Header{Name: name}
		if hasValue {
			header.Value = []byte(value)
		}
		filter.Headers = append(filter.Headers, header)
	}
	return filter, filter.Validate()
}

// Validate returns a *problem.Error if the filter exceeds a limit.
func (f Filter) Validate() error {
	if size := (Event{Key: f.KeyPrefix, Headers: f.Headers}).Size(); size > MaxFilterBytes || len(f.Headers) > MaxFilterHeaders {
		return problem.Errorf(problem.InvalidRequest, "the filter has %d bytes and %d headers, and the limits are %d and %d; shorten it",
			size, len(f.Headers), MaxFilterBytes, MaxFilterHeaders)
	}
	return nil
}

// IsZero reports whether the filter has no condition.
func (f Filter) IsZero() bool { return len(f.KeyPrefix) == 0 && len(f.Headers) == 0 }

// Matches compares keys, names and values byte for byte.
func (f Filter) Matches(candidate *RecordView) bool {
	for _, required := range f.Headers {
		if !hasMatchingHeader(candidate, required) {
			return false
		}
	}
	return bytes.HasPrefix(candidate.Key, f.KeyPrefix)
}

func hasMatchingHeader(candidate *RecordView, required Header) bool {
	for header := range candidate.IterateHeaders {
		if header.Name == required.Name && (required.Value == nil || !header.IsValueNull && bytes.Equal(header.Value, required.Value)) {
			return true
		}
	}
	return false
}

// Encode ends a message. It writes nothing for the zero Filter, and otherwise:
//
//	key prefix bytes | header count uvarint | (name bytes, has value bool, [value bytes])...
func (f Filter) Encode(encoder *wire.Encoder) {
	if f.IsZero() {
		return
	}
	encoder.PutBytes(f.KeyPrefix)
	encoder.PutUvarint(uint64(len(f.Headers)))
	for _, header := range f.Headers {
		encoder.PutString(header.Name)
		if encoder.PutBool(header.Value != nil); header.Value != nil {
			encoder.PutBytes(header.Value)
		}
	}
}

// DecodeFilter reads what Filter.Encode wrote. The result aliases the decoder's buffer.
func DecodeFilter(decoder *wire.Decoder) (filter Filter) {
	if decoder.Len() == 0 {
		return filter
	}
	if prefix := decoder.ReadBytes(); len(prefix) > 0 {
		filter.KeyPrefix = prefix
	}
	headerCount := decoder.ReadCount()
	if headerCount > MaxFilterHeaders || headerCount == 0 && filter.IsZero() {
		decoder.Failf("the filter has %d headers; use a key prefix or 1 to %d headers", headerCount, MaxFilterHeaders)
		return Filter{}
	}
	for range headerCount {
		header := Header{Name: decoder.ReadString()}
		if decoder.ReadBool() {
			header.Value = decoder.ReadBytes()
		}
		filter.Headers = append(filter.Headers, header)
	}
	return filter
}
