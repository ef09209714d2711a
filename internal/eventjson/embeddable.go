package eventjson

import (
	"bytes"

	"github.com/go-json-experiment/json/jsontext"
)

// isEmbeddable reports whether data can stand unchanged as a value inside one line of JSON.
func isEmbeddable(data []byte) bool {
	return len(bytes.Trim(data, " \t")) == len(data) && bytes.IndexByte(data, '\n') < 0 && bytes.IndexByte(data, '\r') < 0 && jsontext.Value(data).IsValid()
}
