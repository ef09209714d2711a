package httpapi

import (
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/problem"
)

// lineEvents encodes each event of a line as soon as it is decoded. The decoded events of a whole
// line can take ten times the line's size.
type lineEvents struct {
	payload    []byte
	eventCount int
	// err is the first invalid field. An error in the JSON that follows takes precedence.
	err     error
	current lineEvent
}

// nullableBytes is decoded in place of a required field that may be null. The field is preset to
// point to a nil slice: null then clears the pointer, and a string fills the slice.
type nullableBytes = *[]byte

type lineEvent struct {
	Data         nullableBytes `json:"data"`
	Key          []byte        `json:"key"`
	Headers      lineHeaders   `json:"headers"`
	ProducerTime *int64        `json:"producer_time_ms"`
	data         []byte
}

type lineHeaders struct {
	// headers stops growing one header beyond the limit of an event.
	headers []event.Header
	// completeCount is the length of the longest prefix of headers that have both fields.
	completeCount int
	current       lineHeader
}

type lineHeader struct {
	Name  *string       `json:"name"`
	Value nullableBytes `json:"value"`
	value []byte
}

// decodeArray calls decodeElement for each element of an array. It takes null as an empty array.
func decodeArray(decoder *jsontext.Decoder, decodeElement func() error) error {
	if decoder.PeekKind() != '[' {
		return json.UnmarshalDecode(decoder, new([]struct{}))
	}
	_, err := decoder.ReadToken()
	for err == nil && decoder.PeekKind() != ']' {
		err = decodeElement()
	}
	if err == nil {
		_, err = decoder.ReadToken()
	}
	return err
}

// UnmarshalJSONFrom implements json.UnmarshalerFrom.
func (e *lineEvents) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	current := &e.current
	return decodeArray(decoder, func() error {
		*current = lineEvent{Data: &current.data, Headers: lineHeaders{headers: current.Headers.headers[:0]}}
		if err := json.UnmarshalDecode(decoder, current); err != nil {
			return err
		}
		if e.err == nil {
			e.err = e.encodeCurrent()
		}
		e.eventCount++
		return nil
	})
}

func (e *lineEvents) encodeCurrent() error {
	current, headers := &e.current, &e.current.Headers
	converted := event.Event{Data: current.data, IsDataNull: current.Data == nil, Key: current.Key, Headers: headers.headers}
	if current.ProducerTime != nil {
		converted.ProducerTime = event.NewProducerTime(*current.ProducerTime)
	}
	switch {
	case current.ProducerTime != nil && *current.ProducerTime < 0:
		return problem.Errorf(problem.InvalidRequest, "producer_time_ms of event %d is %d; use at least 0", e.eventCount, *current.ProducerTime)
	case current.Data != nil && current.data == nil:
		return problem.Errorf(problem.InvalidRequest, `event %d has no data; give base64, "" for an empty event, or null`, e.eventCount)
	case headers.completeCount < len(headers.headers):
		return problem.Errorf(problem.InvalidRequest, "header %d of event %d lacks name or value; give both", headers.completeCount, e.eventCount)
	case len(headers.headers) > event.MaxEventHeaders:
		return problem.Errorf(problem.TooLarge, "event %d has over %d headers; send a smaller event", e.eventCount, event.MaxEventHeaders)
	}
	e.payload = event.AppendPayload(e.payload, []event.Event{converted})
	return nil
}

// UnmarshalJSONFrom implements json.UnmarshalerFrom.
func (h *lineHeaders) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	current := &h.current
	return decodeArray(decoder, func() error {
		*current = lineHeader{Value: &current.value}
		if err := json.UnmarshalDecode(decoder, current); err != nil || len(h.headers) > event.MaxEventHeaders {
			return err
		}
		if h.completeCount == len(h.headers) && current.Name != nil && (current.Value == nil || current.value != nil) {
			h.completeCount++
		}
		header := event.Header{Value: current.value, IsValueNull: current.Value == nil}
		if current.Name != nil {
			header.Name = *current.Name
		}
		h.headers = append(h.headers, header)
		return nil
	})
}
