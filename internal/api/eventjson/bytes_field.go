package eventjson

import (
	"bytes"
	"encoding/base64"
	"errors"

	"github.com/go-json-experiment/json/jsontext"
)

var (
	errNotString = errors.New("the value is not a string; only data_json takes other JSON values")
	errNotBase64 = errors.New("the value is not standard base64 with padding; send text as data_text, key_text or value_text")
)

// bytesField is one representation of data, a key or a header value.
type bytesField struct {
	isPresent, isNull bool
	// value is not nil if the field is present and not null.
	value, unescaped []byte
}

// The three types implement json.UnmarshalerFrom.
type (
	base64Field struct{ bytesField }
	textField   struct{ bytesField }
	jsonField   struct{ bytesField }
)

// reset retains the capacity of value.
func (f *bytesField) reset() { f.isPresent, f.isNull = false, false }

func (f *bytesField) hasValue() bool { return f.isPresent && !f.isNull }

// readSource returns the field's source text, and empties value.
func (f *bytesField) readSource(decoder *jsontext.Decoder) (jsontext.Value, error) {
	if f.isPresent, f.value = true, f.value[:0]; f.value == nil {
		f.value = []byte{}
	}
	return decoder.ReadValue()
}

// readString returns the text of a string, which is valid until the next call of decoder.
func (f *bytesField) readString(decoder *jsontext.Decoder) (text []byte, err error) {
	source, err := f.readSource(decoder)
	switch f.isNull = source.Kind() == 'n'; {
	case err != nil || f.isNull:
		return nil, err
	case source.Kind() != '"':
		return nil, errNotString
	case bytes.IndexByte(source, '\\') < 0:
		return source[1 : len(source)-1], nil
	}
	f.unescaped, err = jsontext.AppendUnquote(f.unescaped[:0], source)
	return f.unescaped, err
}

func (f *textField) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	text, err := f.readString(decoder)
	f.value = append(f.value, text...)
	return err
}

func (f *base64Field) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	text, err := f.readString(decoder)
	if err != nil {
		return err
	}
	// The length check rejects line breaks, which the base64 decoder skips.
	if f.value, err = base64.StdEncoding.AppendDecode(f.value, text); err != nil || len(text) != base64.StdEncoding.EncodedLen(len(f.value)) {
		return errNotBase64
	}
	return nil
}

func (f *jsonField) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	source, err := f.readSource(decoder)
	f.value = append(f.value, source...)
	return err
}

// selectField returns the last of fields that is present, and the number of those.
func selectField(fields ...*bytesField) (selected bytesField, presentCount int) {
	for _, field := range fields {
		if field.isPresent {
			selected = *field
			presentCount++
		}
	}
	if selected.isNull {
		selected.value = nil
	}
	return selected, presentCount
}
