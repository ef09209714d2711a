package kafkarecord

import (
	"bytes"
	"cmp"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
)

const (
	// RequestIDHeader is the name of the header whose value is a record's own request ID.
	RequestIDHeader = "quorlog-request-id"
	// OriginIDHeader replaces that name for consumers, and has no effect in a Produce. A record that is forwarded with its
	// headers would otherwise be a conflict or a resend. It must not be longer, because Encoder bounds records by their stored size.
	OriginIDHeader = "quorlog-origin-id"
)

// appendSplitter divides the events of one batch into appends.
type appendSplitter struct {
	appends []event.Append
	// builder holds the eventCount events that follow appends.
	builder    event.PayloadBuilder
	eventCount int
}

func (s *appendSplitter) addEvent(added *event.Event) error {
	if err := takeExpectedVersion(added); err != nil {
		return err
	}
	requestID, err := findRequestID(added)
	if requestID != "" {
		s.endAppend("")
	}
	s.builder.AddEvent(added)
	if s.eventCount++; requestID != "" {
		s.endAppend(requestID)
	}
	return err
}

func (s *appendSplitter) endAppend(requestID string) {
	if s.eventCount > 0 {
		payload := s.builder.FinishPayload()
		s.appends, s.eventCount = append(s.appends, event.Append{RequestID: requestID, EventCount: s.eventCount, Payload: bytes.Clone(payload)}), 0
		s.builder.Reset(payload[:0])
	}
}

// finishAppends does not copy the payload of a batch without request IDs.
func (s *appendSplitter) finishAppends() []event.Append {
	if len(s.appends) == 0 {
		return []event.Append{{EventCount: s.eventCount, Payload: s.builder.FinishPayload()}}
	}
	s.endAppend("")
	return s.appends
}

// findRequestID returns "" for an event without a RequestIDHeader.
func findRequestID(source *event.Event) (requestID string, err error) {
	for _, header := range source.Headers {
		if header.Name != RequestIDHeader {
			continue
		}
		if requestID != "" {
			return "", problem.Errorf(problem.InvalidRequest, "the header %s occurs more than once; set one", RequestIDHeader)
		}
		requestID = string(header.Value)
		if err := cmp.Or(event.ValidateRequestID("the header "+RequestIDHeader, requestID), event.CheckUnreserved(requestID)); err != nil {
			return "", err
		}
	}
	return requestID, nil
}
