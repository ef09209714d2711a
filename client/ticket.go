package client

import (
	"context"
	"errors"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/net/clientproto"
)

// ticketedWrite is one write of the replicated state. All its attempts carry one ticket, so it takes effect at most once, and never
// after a later write. The client obtains the ticket: a member that gets an attempt late would issue a current one.
type ticketedWrite struct {
	// send makes one attempt.
	send func(ctx context.Context, current *session, ticket event.IdempotencyToken) error
	// checkSession, unless nil, precedes the use of each session.
	checkSession func(ctx context.Context, current *session) error
	// reservedCursor, unless empty, is the cursor to reserve if other writes keep making the ticket stale.
	reservedCursor string

	ticket            event.IdempotencyToken
	hasUnknownAttempt bool
}

// runAttempt replaces the ticket only once no attempt with it can take effect.
func (w *ticketedWrite) runAttempt(ctx context.Context, current *session) error {
	if w.checkSession != nil {
		if err := w.checkSession(ctx, current); err != nil {
			return err
		}
	}
	var contention service.TicketContention
	for {
		startTime := time.Now()
		if w.ticket == (event.IdempotencyToken{}) {
			request := clientproto.Request{Kind: clientproto.KindTicket, Cursor: &service.CursorWrite{Name: w.reservedCursor}}
			if w.reservedCursor != "" && current.conn.Version() >= wire.Version4 {
				request.Reservation = contention.GetReservation()
			}
			if err := current.requestDocument(ctx, request, &w.ticket); err != nil {
				return err
			}
		}
		err := w.send(ctx, current, w.ticket)
		if !errors.Is(err, problem.StaleTicket) {
			// A conflict, like a stale ticket, is the result of all attempts with this ticket.
			w.hasUnknownAttempt = !errors.Is(err, ErrVersionConflict) && (w.hasUnknownAttempt || !isRefusal(err))
			return err
		}
		contention.RecordStaleAttempt(time.Since(startTime))
		w.ticket, w.hasUnknownAttempt = event.IdempotencyToken{}, false
	}
}

// newTicketedRequest returns a function that makes one attempt of request, whose kind takes Request.Ticket.
func newTicketedRequest(request clientproto.Request, document any) func(context.Context, *session) error {
	write := ticketedWrite{send: func(ctx context.Context, current *session, ticket event.IdempotencyToken) error {
		ticketed := request
		ticketed.Ticket = &ticket
		return current.requestDocument(ctx, ticketed, document)
	}}
	return func(ctx context.Context, current *session) error {
		if current.conn.Version() < wire.Version5 {
			return current.requestDocument(ctx, request, document)
		}
		return write.runAttempt(ctx, current)
	}
}
