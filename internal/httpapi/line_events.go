package httpapi

import (
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/problem"
)

// convertLineEvents validates the events that were decoded from line.
func convertLineEvents(line []byte, decoded []lineEvent) ([]event.Event, error) {
	events, hasNilField := make([]event.Event, len(decoded)), false
	for i, current := range decoded {
		events[i] = event.Event{Data: current.Data, IsDataNull: current.Data == nil, Key: current.Key}
		hasNilField = hasNilField || current.Data == nil
		if unixMilli := current.ProducerTime; unixMilli != nil {
			if events[i].ProducerTime = event.NewProducerTime(*unixMilli); *unixMilli < 0 {
				return nil, problem.Errorf(problem.InvalidRequest, "producer_time_ms of event %d is %d; use at least 0", i, *unixMilli)
			}
		}
		for j, header := range current.Headers {
			if header.Name == nil {
				return nil, newIncompleteHeaderError(i, j)
			}
			events[i].Headers = append(events[i].Headers, event.Header{Name: *header.Name, Value: header.Value, IsValueNull: header.Value == nil})
			hasNilField = hasNilField || header.Value == nil
		}
	}
	if hasNilField {
		return events, checkRequiredFields(line)
	}
	return events, nil
}

// checkRequiredFields tells absent fields from null ones. As a second pass, it costs other lines nothing.
func checkRequiredFields(line []byte) error {
	var decoded struct {
		Events []struct {
			Data    jsontext.Value `json:"data"`
			Headers []struct {
				Value jsontext.Value `json:"value"`
			} `json:"headers"`
		} `json:"events"`
	}
	_ = json.Unmarshal(line, &decoded) // The first pass has accepted line with stricter types.
	for i, current := range decoded.Events {
		if current.Data == nil {
			return problem.Errorf(problem.InvalidRequest, `event %d has no data; give base64, "" for an empty event, or null`, i)
		}
		for j, header := range current.Headers {
			if header.Value == nil {
				return newIncompleteHeaderError(i, j)
			}
		}
	}
	return nil
}

func newIncompleteHeaderError(eventIndex, headerIndex int) error {
	return problem.Errorf(problem.InvalidRequest, "header %d of event %d lacks name or value; give both", headerIndex, eventIndex)
}
