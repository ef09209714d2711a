package eventjson

import (
	"fmt"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
)

// eventObject has the fields of one event.
type eventObject struct {
	Topic             string      `json:"topic"`
	Data              base64Field `json:"data"`
	DataBase64        base64Field `json:"data_base64"`
	DataText          textField   `json:"data_text"`
	DataJSON          jsonField   `json:"data_json"`
	Key               base64Field `json:"key"`
	KeyBase64         base64Field `json:"key_base64"`
	KeyText           textField   `json:"key_text"`
	Headers           headerArray `json:"headers"`
	ProducerTime      *int64      `json:"producer_time_ms"`
	ProducerPartition *int32      `json:"producer_partition"`
	ExpectedVersion   *uint64     `json:"expected_version"`
}

func (o *eventObject) reset() {
	for _, field := range [...]*base64Field{&o.Data, &o.DataBase64, &o.Key, &o.KeyBase64} {
		field.reset()
	}
	o.DataText.reset()
	o.DataJSON.reset()
	o.KeyText.reset()
	o.Headers.reset()
	o.Topic, o.ProducerTime, o.ProducerPartition, o.ExpectedVersion = "", nil, nil, nil
}

// convertToEvent returns an event that aliases the object. Errors name it by index.
func (o *eventObject) convertToEvent(index int) (converted event.Event, err error) {
	data, dataCount := selectField(&o.Data.bytesField, &o.DataBase64.bytesField, &o.DataText.bytesField, &o.DataJSON.bytesField)
	key, keyCount := selectField(&o.Key.bytesField, &o.KeyBase64.bytesField, &o.KeyText.bytesField)
	hasText := o.DataText.isPresent || o.DataJSON.isPresent || o.KeyText.isPresent || o.Headers.hasText
	switch {
	case dataCount == 0:
		err = problem.Errorf(problem.InvalidRequest, `event %d has no data; give data_text, data_json or data_base64, or "data": null for a tombstone`, index)
	case dataCount > 1 || keyCount > 1:
		err = problem.Errorf(problem.InvalidRequest, "event %d has %d data fields and %d key fields; give one of each at most", index, dataCount, keyCount)
	// Text such as DE123456 is also valid base64, and would be stored as other bytes.
	case hasText && (o.Data.hasValue() || o.Key.hasValue() || o.Headers.hasImplicitBase64):
		err = problem.Errorf(problem.InvalidRequest, "event %d mixes text fields with data, key or value, which are base64; add the suffix _text or _base64 to those", index)
	case o.Headers.validCount < len(o.Headers.headers):
		err = problem.Errorf(problem.InvalidRequest, "header %d of event %d is invalid; give name, and one of value_text and value_base64", o.Headers.validCount, index)
	case o.ProducerTime != nil && *o.ProducerTime < 0:
		err = problem.Errorf(problem.InvalidRequest, "producer_time_ms of event %d is %d; use at least 0", index, *o.ProducerTime)
	case o.ProducerPartition != nil && (*o.ProducerPartition < 0 || o.Topic == ""):
		err = problem.Errorf(problem.InvalidRequest, "producer_partition of event %d is %d; use at least 0, and give a topic", index, *o.ProducerPartition)
	}
	converted = event.Event{Topic: o.Topic, Data: data.value, IsDataNull: data.isNull, Key: key.value, Headers: o.Headers.headers}
	if o.ProducerTime != nil {
		converted.ProducerTime = event.NewProducerTime(*o.ProducerTime)
	}
	if o.ProducerPartition != nil {
		converted.ProducerPartition = event.NewProducerPartition(*o.ProducerPartition)
	}
	if o.ExpectedVersion != nil && err == nil {
		converted.Version, err = event.ConvertExpectedVersion("expected_version", *o.ExpectedVersion)
	}
	return converted, err
}

var errTooManyHeaders = problem.Errorf(problem.TooLarge, "an event has over %d headers; send a smaller event", event.MaxEventHeaders)

// headerArray implements json.UnmarshalerFrom.
type headerArray struct {
	headers []event.Header
	// values holds the bytes of the headers' values.
	values []byte
	// validCount is the length of the longest prefix of headers that have a name and one value.
	validCount                 int
	hasText, hasImplicitBase64 bool
	current                    struct {
		Name        *string     `json:"name"`
		Value       base64Field `json:"value"`
		ValueBase64 base64Field `json:"value_base64"`
		ValueText   textField   `json:"value_text"`
	}
}

func (a *headerArray) reset() {
	a.headers, a.values, a.validCount, a.hasText, a.hasImplicitBase64 = a.headers[:0], a.values[:0], 0, false, false
}

func (a *headerArray) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	current := &a.current
	return decodeArray(decoder, `{"name": NAME, "value_text": TEXT}`, func() error {
		if len(a.headers) == event.MaxEventHeaders {
			return errTooManyHeaders
		}
		current.Name = nil
		current.Value.reset()
		current.ValueBase64.reset()
		current.ValueText.reset()
		if err := json.UnmarshalDecode(decoder, current); err != nil {
			return err
		}
		value, valueCount := selectField(&current.Value.bytesField, &current.ValueBase64.bytesField, &current.ValueText.bytesField)
		a.hasText, a.hasImplicitBase64 = a.hasText || current.ValueText.isPresent, a.hasImplicitBase64 || current.Value.hasValue()
		a.values = append(a.values, value.value...)
		header := event.Header{Value: a.values[len(a.values)-len(value.value):], IsValueNull: value.isNull}
		if a.validCount == len(a.headers) && current.Name != nil && valueCount == 1 {
			header.Name = *current.Name
			a.validCount++
		}
		a.headers = append(a.headers, header)
		return nil
	})
}

// decodeArray calls decodeElement for each element of an array. It takes null as an empty array.
func decodeArray(decoder *jsontext.Decoder, elementSyntax string, decodeElement func() error) error {
	token, err := decoder.ReadToken()
	if err != nil || token.Kind() == 'n' {
		return err
	}
	if token.Kind() != '[' {
		return fmt.Errorf("the value is not an array such as [%s]", elementSyntax)
	}
	for err == nil && decoder.PeekKind() != ']' {
		err = decodeElement()
	}
	if err == nil {
		_, err = decoder.ReadToken()
	}
	return err
}
