package clientproto

import (
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/net/transport"
)

// GetTicket returns zero for a request without a Ticket, which leaves it to the member.
func (r *Request) GetTicket() (ticket event.IdempotencyToken) {
	if r.Ticket != nil {
		ticket = *r.Ticket
	}
	return ticket
}

// decodeOptionalTicket reads the last field of a request.
func decodeOptionalTicket(decoder *wire.Decoder, kind transport.Kind) *event.IdempotencyToken {
	if decoder.Len() == 0 || kind != KindSetSetting && kind != KindTrim && kind != KindStartWriter && kind != KindDeleteWriter {
		return nil
	}
	return new(event.DecodeIdempotencyToken(decoder))
}
