package httpapi

import (
	"net/url"
	"strconv"
	"strings"

	"github.com/quorlog/quorlog/internal/base/event"
)

// eventParameters are the query parameters of POST /v1/events.
var eventParameters = []string{"topic", "key", "header", "producer_time_ms", "expected_version", "fence", "move_cursor", clusterIDParameter}

// parseEventParameters converts a result of parseQuery to an event without data.
func parseEventParameters(query url.Values) (event.Event, error) {
	parsed := event.Event{Topic: query.Get("topic")}
	if query.Has("topic") {
		if err := event.ValidateTopic(parsed.Topic); err != nil {
			return parsed, err
		}
	}
	if query.Has("key") {
		parsed.Key = []byte(query.Get("key"))
	}
	for _, header := range query["header"] {
		name, value, hasSeparator := strings.Cut(header, "=")
		if !hasSeparator || name == "" {
			return parsed, newParameterError("header", header, "NAME=VALUE")
		}
		parsed.Headers = append(parsed.Headers, event.Header{Name: name, Value: []byte(value)})
	}
	if query.Has("producer_time_ms") {
		milliseconds, err := strconv.ParseUint(query.Get("producer_time_ms"), 10, 63)
		if err != nil {
			return parsed, newParameterError("producer_time_ms", query.Get("producer_time_ms"), "the milliseconds since the Unix epoch")
		}
		parsed.ProducerTime = event.NewProducerTime(int64(milliseconds))
	}
	if query.Has("expected_version") {
		expected, err := strconv.ParseUint(query.Get("expected_version"), 10, 64)
		if err != nil {
			return parsed, newParameterError("expected_version", query.Get("expected_version"), "the version of the key's newest event, or 0 for a new key")
		}
		parsed.Version, err = event.ConvertExpectedVersion("expected_version", expected)
		return parsed, err
	}
	return parsed, nil
}

// newEventAppend returns the append of POST /v1/events.
func newEventAppend(requestID string, posted event.Event, query url.Values) (event.Append, error) {
	getOptional := func(name string) *string {
		if values := query[name]; len(values) > 0 {
			return &values[0]
		}
		return nil
	}
	built, err := event.NewAppend(requestID, "", posted)
	if err == nil {
		built.Conditions, err = event.EncodeConditionTexts(getOptional("fence"), getOptional("move_cursor"))
	}
	return built, err
}
