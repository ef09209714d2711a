package clientproto

import (
	"encoding/json"

	"github.com/quorlog/quorlog/internal/base/wire"
)

func encodeJSON(encoder *wire.Encoder, body any) {
	encoded, _ := json.Marshal(body) // Only a time beyond the year 9999 fails, and the receiver refuses the empty body.
	encoder.PutString(string(encoded))
}

func decodeJSON[T any](decoder *wire.Decoder, description string) *T {
	var body T
	if err := json.Unmarshal([]byte(decoder.ReadString()), &body); err != nil {
		decoder.Failf("the %s is not valid JSON: %v", description, err)
	}
	return &body
}
