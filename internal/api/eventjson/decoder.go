package eventjson

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
)

// AppendSyntax is the shortest valid input of an AppendDecoder, for error messages.
const AppendSyntax = `{"request_id": ID, "events": [{"data_text": TEXT}]}`

const recordSyntax = `{"request_id": ID, "data_text": TEXT}`

var errTooManyEvents = problem.Errorf(problem.TooLarge, "the append has over %d events; split it", event.MaxAppendEvents)

// AppendDecoder decodes the lines of POST /v1/appends. The zero value is ready to use.
type AppendDecoder struct {
	payload []byte
	object  struct {
		RequestID        string     `json:"request_id"`
		After            string     `json:"after"`
		AfterAny         string     `json:"after_any"`
		IsExpectedStored bool       `json:"expect_stored"`
		Fence            *string    `json:"fence"`
		MoveCursor       *string    `json:"move_cursor"`
		Events           eventArray `json:"events"`
	}
}

// AppendLine is a line of POST /v1/appends.
type AppendLine struct {
	event.Append
	// AcceptsAnyPredecessor is true if After is from after_any, and so may name an append outside the request.
	AcceptsAnyPredecessor bool
	// IsExpectedStored is true if the line only compares its events with those that its request ID has in the log.
	IsExpectedStored bool
}

// DecodeAppend returns a valid append that shares no memory with line or d. Its errors are *problem.Error.
func (d *AppendDecoder) DecodeAppend(line []byte) (AppendLine, error) {
	object, events := &d.object, &d.object.Events
	object.RequestID, object.After, events.eventCount, events.err = "", "", 0, nil
	object.AfterAny, object.IsExpectedStored, object.Fence, object.MoveCursor = "", false, nil, nil
	events.payload.Reset(d.payload[:0])
	if err := unmarshalLine(line, object, AppendSyntax); err != nil {
		return AppendLine{}, err
	}
	if object.After != "" && object.AfterAny != "" {
		return AppendLine{}, problem.Errorf(problem.InvalidRequest, "after and after_any are both set; give one of them")
	}
	d.payload = events.payload.FinishPayload()
	request := event.Append{RequestID: object.RequestID, After: cmp.Or(object.After, object.AfterAny), EventCount: events.eventCount, Payload: d.payload}
	conditions, conditionsErr := event.EncodeConditionTexts(object.Fence, object.MoveCursor)
	if err := cmp.Or(events.err, conditionsErr, event.ValidateRequestID("request_id", request.RequestID), event.CheckUnreserved(request.RequestID), request.Validate()); err != nil {
		return AppendLine{}, err
	}
	request.Payload, request.Conditions = bytes.Clone(request.Payload), conditions
	return AppendLine{Append: request, AcceptsAnyPredecessor: object.AfterAny != "", IsExpectedStored: object.IsExpectedStored}, nil
}

// eventArray encodes each event as soon as it is decoded, because the decoded events of a whole
// line can take ten times the line's size. It implements json.UnmarshalerFrom.
type eventArray struct {
	payload    event.PayloadBuilder
	eventCount int
	// err is the first invalid event. An error in the JSON that follows takes precedence.
	err     error
	current eventObject
}

func (a *eventArray) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	return decodeArray(decoder, `{"data_text": TEXT}`, func() error {
		if a.eventCount == event.MaxAppendEvents {
			return errTooManyEvents
		}
		a.current.reset()
		if err := json.UnmarshalDecode(decoder, &a.current); err != nil {
			return err
		}
		if a.err == nil {
			var converted event.Event
			converted, a.err = a.current.convertToEvent(a.eventCount)
			a.payload.AddEvent(&converted)
		}
		a.eventCount++
		return nil
	})
}

// RecordDecoder decodes what an Encoder wrote. The zero value is ready to use.
type RecordDecoder struct {
	object struct {
		Offset      event.Offset `json:"offset"`
		RequestID   string       `json:"request_id"`
		Timestamp   textField    `json:"timestamp"`
		Writer      textField    `json:"writer"`
		Version     uint64       `json:"version"`
		AppendIndex uint32       `json:"append_index"`
		AppendCount uint32       `json:"append_count"`
		MovesCursor bool         `json:"moves_cursor"`
		// IsAppendPositionUnknown is in some exports of v0.3.0, in place of AppendCount.
		IsAppendPositionUnknown bool `json:"append_position_unknown"`
		eventObject
	}
}

// absentOffset is the offset of a line without one. No log reaches it.
const absentOffset = math.MaxUint64

// HasOffset reports whether the last decoded line has an offset, and so was read from a log.
func (d *RecordDecoder) HasOffset() bool { return d.object.Offset != absentOffset }

// DecodeRecord returns a record without Timestamp and Writer, which is valid until the next call.
// Its AppendPosition.Count is the line's append_count, which may be 1. Its errors are *problem.Error.
func (d *RecordDecoder) DecodeRecord(line []byte) (event.Record, error) {
	object := &d.object
	object.Offset, object.RequestID, object.AppendIndex, object.AppendCount, object.Version = absentOffset, "", 0, 0, 0
	object.MovesCursor = false
	object.reset()
	if err := unmarshalLine(line, object, recordSyntax); err != nil {
		return event.Record{}, err
	}
	converted, err := object.convertToEvent(0)
	converted.Version = cmp.Or(converted.Version, object.Version)
	position := event.AppendPosition{Index: object.AppendIndex, Count: object.AppendCount}
	record := event.Record{Event: converted, RequestID: object.RequestID, AppendPosition: position, MovesCursor: object.MovesCursor}
	if d.HasOffset() {
		record.Offset = object.Offset
	}
	return record, err
}

// unmarshalLine does not use encoding/json, which replaces invalid UTF-8 and lone surrogates with
// U+FFFD, and so would merge different request IDs and change data.
func unmarshalLine(line []byte, object any, syntax string) error {
	err := json.Unmarshal(line, object, json.RejectUnknownMembers(true))
	if err == nil {
		return nil
	}
	if failure, isProblem := errors.AsType[*problem.Error](err); isProblem {
		return failure
	}
	if bytes.HasPrefix(line, []byte("[")) {
		return problem.Errorf(problem.InvalidRequest, "the line is not a JSON object but starts an array; put each element on its own line, as %s", syntax)
	}
	return problem.Errorf(problem.InvalidRequest, "%.300s; write each line as %s", describeJSONError(err), syntax)
}

// describeJSONError names the field by its JSON pointer, and leaves out Go's type names.
func describeJSONError(err error) string {
	mismatch, isMismatch := errors.AsType[*json.SemanticError](err)
	switch {
	case !isMismatch:
		return "the line is not valid JSON: " + strings.TrimPrefix(err.Error(), "jsontext: ")
	case mismatch.JSONPointer == "":
		return "the line is not a JSON object"
	case mismatch.Err != nil:
		return fmt.Sprintf("field %q: %v", mismatch.JSONPointer, mismatch.Err)
	}
	return fmt.Sprintf("field %q has the wrong JSON type", mismatch.JSONPointer)
}
