package event

import "github.com/quorlog/quorlog/internal/wire"

// AppendPayload appends to buffer what NewAppend would put in Append.Payload. It validates nothing.
func AppendPayload(buffer []byte, events []Event) []byte {
	encoder := wire.Encoder{Buffer: buffer}
	for i := range events {
		events[i].encode(&encoder)
	}
	return encoder.Buffer
}
