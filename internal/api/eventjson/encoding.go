// Package eventjson converts events to and from the JSON of the HTTP API and the command line.
//
// The suffix of a field's name states how it represents bytes:
//
//	data, key, value                       base64
//	data_base64, key_base64, value_base64  base64
//	data_text, key_text, value_text        a string, stored as its UTF-8 bytes
//	data_json                              any JSON value, stored as its source text
//
// Decoding an encoded event gives the same bytes in every Encoding.
package eventjson

// MaxLineBytes leaves room for the largest append in base64, and for the largest event as escaped text.
const MaxLineBytes = 8 << 20

// Encoding selects the fields that an Encoder prefers.
type Encoding string

// EncodingJSON falls back to text for data that it cannot represent exactly, and text to base64.
const (
	EncodingBase64 Encoding = "base64"
	EncodingText   Encoding = "text"
	EncodingJSON   Encoding = "json"
)

// ListEncodings returns the names of all encodings.
func ListEncodings() []string {
	return []string{string(EncodingBase64), string(EncodingText), string(EncodingJSON)}
}
