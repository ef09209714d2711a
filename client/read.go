package client

import (
	"cmp"
	"context"
	"time"

	"github.com/quorlog/quorlog/internal/ballast"
	"github.com/quorlog/quorlog/internal/native"
	"github.com/quorlog/quorlog/internal/service"
)

// DefaultReadLimit is the event count of a read whose Limit is zero.
const DefaultReadLimit = 1000

// Page is a run of consecutive committed events, or those of them that match a [Filter].
type Page struct {
	// Records belong to the caller. Their byte slices share allocations of up to 9 MiB, so
	// copy those that outlive the rest.
	Records []Record
	// NextOffset is where to continue.
	NextOffset Offset
	// EndOffset is the exclusive end of the committed log if IsLeaderRead is true. Otherwise it
	// is the end as one member knew it, which may be lower than in an earlier page.
	EndOffset    Offset
	IsLeaderRead bool
}

// Read returns up to request.Limit events. A page is also bounded in bytes, so only an empty
// page, or NextOffset reaching the EndOffset of a leader read, marks the end of the log.
// With request.Filter, an empty page marks the end only if its NextOffset has not advanced.
// request.Wait is shortened to fit the deadline of ctx.
func (c *Client) Read(ctx context.Context, request ReadRequest) (Page, error) {
	request.Limit = cmp.Or(request.Limit, DefaultReadLimit)
	request, err := request.Normalize()
	if err != nil {
		return Page{}, err
	}
	waitEnd := time.Now().Add(request.Wait)
	ctx, cancel := c.applyTimeout(ctx, request.Wait)
	defer cancel()
	deadline, _ := ctx.Deadline()
	var received service.Page
	err = c.runQuery(ctx, func(current *session) error {
		if request.Since.IsZero() {
			if err := c.checkPosition(ctx, current, request.From); err != nil {
				return err
			}
		}
		endOffset, _ := c.view.getPosition()
		request.MinEndOffset = max(request.MinEndOffset, endOffset)
		request.Wait = max(min(time.Until(waitEnd), time.Until(deadline)-2*maxReplyMargin), 0)
		reply, _, err := current.roundTrip(ctx, native.Request{Kind: native.KindRead, Read: request})
		if err != nil {
			return err
		}
		received = reply.Page
		return c.view.observePage(received)
	})
	if err != nil {
		return Page{}, err
	}
	return decodePage(received)
}

// runQuery retries query on sessions whose history is verified.
func (c *Client) runQuery(ctx context.Context, query func(*session) error) error {
	return c.runAttempts(ctx, func() error { return c.attemptQuery(ctx, query) })
}

func (c *Client) attemptQuery(ctx context.Context, query func(*session) error) error {
	current, err := c.sessions.acquireReadSession(ctx)
	if err != nil {
		return err
	}
	if err = c.view.verifyHistory(ctx, current); err == nil {
		err = query(current)
	}
	c.sessions.releaseReadSession(current, err)
	return err
}

func decodePage(received service.Page) (page Page, err error) {
	ballast.ObserveBytes(received.CountBytes())
	var records []Record
	if received.Selection == nil {
		records = make([]Record, 0, min(received.NextOffset-received.From, service.MaxPageEvents))
	}
	for record, err := range received.Records() {
		if err != nil {
			return Page{}, err
		}
		records = append(records, record)
	}
	return Page{Records: records, NextOffset: received.NextOffset, EndOffset: received.EndOffset, IsLeaderRead: received.IsLeaderRead}, nil
}
