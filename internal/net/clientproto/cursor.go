package clientproto

import (
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// The options of a cursor's write, of which it has at most one.
const (
	optionRequiresNoConsumers uint8 = iota
	optionOwner
	// optionAudit needs wire version 4.
	optionAudit
)

// encodeCursorWrite writes:
//
//	name bytes | next offset uvarint | is deletion bool | event.IdempotencyToken |
//	has expected version bool | [expected version uvarint] | [option u8 | for optionOwner: owner bytes]
func encodeCursorWrite(encoder *wire.Encoder, write *service.CursorWrite) {
	encoder.PutString(write.Name)
	encoder.PutUvarint(uint64(write.NextOffset))
	encoder.PutBool(write.IsDeletion)
	write.Ticket.Encode(encoder)
	if encoder.PutBool(write.ExpectedVersion != nil); write.ExpectedVersion != nil {
		encoder.PutUvarint(uint64(*write.ExpectedVersion))
	}
	switch {
	case write.Owner != nil:
		encoder.PutUint8(optionOwner)
		encoder.PutString(*write.Owner)
	case write.RequiresNoConsumers:
		encoder.PutUint8(optionRequiresNoConsumers)
	case write.IsAudited:
		encoder.PutUint8(optionAudit)
	}
}

func decodeCursorWrite(decoder *wire.Decoder) *service.CursorWrite {
	write := &service.CursorWrite{
		Name: decoder.ReadString(), NextOffset: event.Offset(decoder.ReadUvarint()), IsDeletion: decoder.ReadBool(),
		Ticket: event.DecodeIdempotencyToken(decoder),
	}
	if decoder.ReadBool() {
		write.ExpectedVersion = new(event.Index(decoder.ReadUvarint()))
	}
	if decoder.Len() == 0 {
		return write
	}
	switch option := decoder.ReadUint8(); {
	case option == optionOwner:
		write.Owner = new(decoder.ReadString())
	case option == optionAudit:
		write.IsAudited = true
	case option == optionRequiresNoConsumers && write.IsDeletion && write.ExpectedVersion != nil:
		write.RequiresNoConsumers = true
	default:
		decoder.Failf("the write of a cursor has the option %d, which is unknown or needs a conditional deletion", option)
	}
	return write
}

func decodeReservation(decoder *wire.Decoder, request *Request) {
	if decoder.Len() == 0 {
		return
	}
	request.Reservation = decodeDuration(decoder)
	request.Cursor = &service.CursorWrite{Name: decoder.ReadString()}
	if request.Reservation == 0 {
		decoder.Failf("the reservation of a cursor has the duration 0")
	}
}
