package cli

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/quorlog/quorlog/internal/base/event"
)

// lineField is the value of --key-field or --request-id-field.
type lineField struct {
	name string
	// path has the member name at each depth. It is empty unless the flag is set.
	path []string
}

// Set takes a member name, or a JSON Pointer through nested objects.
func (f *lineField) Set(name string) error {
	if f.name, f.path = name, []string{name}; strings.HasPrefix(name, "/") {
		f.path = slices.Collect(jsontext.Pointer(name).Tokens())
	}
	return nil
}

func (f *lineField) String() string { return f.name }

func (*lineField) Type() string { return "field" }

func (f *lineField) isSet() bool { return len(f.path) > 0 }

// dataSender sends each line, or a whole input, as the data of one event.
type dataSender struct {
	// template holds what all events have in common.
	template                 event.Event
	keyField, requestIDField lineField
	send                     sendFunc
	extractor                fieldExtractor
}

func (s *dataSender) sendData(lineNumber int, data []byte) error {
	next, requestID := s.template, ""
	if next.Data = data; s.keyField.isSet() || s.requestIDField.isSet() {
		values, err := s.extractor.extractFields(data, s.keyField, s.requestIDField)
		if err == nil && s.requestIDField.isSet() && len(values[1]) == 0 {
			err = fmt.Errorf("field %q is empty; give each line a request ID", s.requestIDField.name)
		}
		if err != nil {
			return addLineNumber(lineNumber, err)
		}
		if requestID = string(values[1]); s.keyField.isSet() {
			next.Key = values[0]
		}
	}
	if next.Version > 0 && !s.keyField.isSet() {
		s.template.Version++
	}
	return s.send(lineNumber, requestID, next)
}

// fieldExtractor finds fields in JSON objects.
type fieldExtractor struct {
	decoder jsontext.Decoder
	input   bytes.Buffer
}

// extractFields returns the text of each field, which may alias line, and nil for a field that is not set.
func (e *fieldExtractor) extractFields(line []byte, fields ...lineField) ([][]byte, error) {
	values, err := e.findMembers(line, 0, fields)
	if err != nil {
		return nil, fmt.Errorf("the line is not a JSON object: %s", strings.TrimPrefix(err.Error(), "jsontext: "))
	}
	for i, field := range fields {
		for depth := 1; depth < len(field.path); depth++ {
			nested, _ := e.findMembers(values[i], depth, fields[i:i+1]) // A value that is not an object has no members.
			values[i] = nested[0]
		}
		if field.isSet() {
			if values[i], err = convertToText(field.name, values[i]); err != nil {
				return nil, err
			}
		}
	}
	return values, nil
}

// findMembers validates object, and returns the source text of the member that each field names at depth.
func (e *fieldExtractor) findMembers(object []byte, depth int, fields []lineField) ([][]byte, error) {
	values, decoder := make([][]byte, len(fields)), &e.decoder
	e.input = *bytes.NewBuffer(object)
	decoder.Reset(&e.input)
	if token, err := decoder.ReadToken(); token.Kind() != '{' {
		return values, cmp.Or(err, errors.New("it does not start with {"))
	}
	for {
		token, err := decoder.ReadToken()
		if err != nil {
			return values, err
		}
		if token.Kind() == '}' {
			break
		}
		name := token.String()
		value, err := decoder.ReadValue()
		if err != nil {
			return values, err
		}
		for i, field := range fields {
			if end := int(decoder.InputOffset()); field.isSet() && field.path[depth] == name {
				values[i] = object[end-len(value) : end]
			}
		}
	}
	if _, err := decoder.ReadToken(); !errors.Is(err, io.EOF) {
		return values, errors.New("more text follows the object")
	}
	return values, nil
}

// convertToText refuses a number with a fraction or an exponent, which has many spellings.
func convertToText(fieldName string, value jsontext.Value) ([]byte, error) {
	switch {
	case value == nil:
		return nil, fmt.Errorf("field %q is missing; give it on every line, and name a nested field as /outer/inner", fieldName)
	case value.Kind() == '"':
		return jsontext.AppendUnquote([]byte{}, value)
	case value.Kind() == '0' && !bytes.ContainsAny(value, ".eE"):
		return value, nil
	}
	return nil, fmt.Errorf("field %q is %.100s; use a string or an integer", fieldName, value)
}
