package clientproto

import (
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// encodeCursorWrite writes:
//
//	name bytes | next offset uvarint | is deletion bool | event.IdempotencyToken |
//	has expected version bool | [expected version uvarint] | [true bool | owner bytes] or [false bool]
//
// The final false is RequiresNoConsumers.
func encodeCursorWrite(encoder *wire.Encoder, write *service.CursorWrite) {
	encoder.PutString(write.Name)
	encoder.PutUvarint(uint64(write.NextOffset))
	encoder.PutBool(write.IsDeletion)
	write.Ticket.Encode(encoder)
	if encoder.PutBool(write.ExpectedVersion != nil); write.ExpectedVersion != nil {
		encoder.PutUvarint(uint64(*write.ExpectedVersion))
	}
	if write.Owner != nil {
		encoder.PutBool(true)
		encoder.PutString(*write.Owner)
	} else if write.RequiresNoConsumers {
		encoder.PutBool(false)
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
	if decoder.Len() > 0 {
		if decoder.ReadBool() {
			write.Owner = new(decoder.ReadString())
		} else if write.RequiresNoConsumers = true; !write.IsDeletion || write.ExpectedVersion == nil {
			decoder.Failf("the flag before a cursor's owner is false, and the write is no conditional deletion")
		}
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
