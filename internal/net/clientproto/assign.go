package clientproto

import (
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

func encodeAssignRequest(encoder *wire.Encoder, request *service.AssignRequest) {
	encoder.PutUvarint(uint64(request.Slot))
	encoder.PutUint32(request.IfGeneration)
	encoder.PutString(request.Address)
	encoder.PutString(request.Name)
	encoder.PutString(request.Zone)
}

func decodeAssignRequest(decoder *wire.Decoder) *service.AssignRequest {
	return &service.AssignRequest{
		Slot: int(decoder.ReadUvarint()), IfGeneration: decoder.ReadUint32(),
		Address: decoder.ReadString(), Name: decoder.ReadString(), Zone: decoder.ReadString(),
	}
}
