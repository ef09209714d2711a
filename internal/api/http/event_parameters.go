package httpapi

import (
	"net/url"
	"strconv"
	"strings"

	"github.com/quorlog/quorlog/internal/base/event"
)

// eventParameters are the query parameters of POST /v1/events.
var eventParameters = []string{"topic", "key", "header", "producer_time_ms"}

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
	return parsed, nil
}
