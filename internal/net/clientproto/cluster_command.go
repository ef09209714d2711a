package clientproto

import (
	"encoding/json"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

func encodeClusterCommand(encoder *wire.Encoder, command *service.ClusterCommand) {
	encoded, _ := json.Marshal(command) // None of its types can fail.
	encoder.PutString(string(encoded))
}

func decodeClusterCommand(decoder *wire.Decoder) *service.ClusterCommand {
	var command service.ClusterCommand
	if err := json.Unmarshal([]byte(decoder.ReadString()), &command); err != nil {
		decoder.Failf("the cluster command is not valid JSON: %v", err)
	}
	return &command
}
