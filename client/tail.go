package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/clientproto"
)

var errIterationStopped = errors.New("the iteration has ended")

// Tail iterates over the committed events from the offset from, in order, without gaps or
// repeats, and waits for new ones. When a server fails, it resumes through another.
//
// The iteration ends only with a break or after yielding one error: that of ctx, [ErrClosed],
// [ErrHistoryMismatch], or the last failure once, for Config.Timeout, no server has sent a page
// or stated that it has no leader, or the archive has failed to supply the next event.
// An idle server sends empty pages, which are not yielded.
func (c *Client) Tail(ctx context.Context, from Offset) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		err := c.runTail(ctx, TailRequest{From: from}, func(received tailPage) error {
			for record, err := range received.iterateRecords() {
				if err != nil {
					return err
				}
				if !yield(record, nil) {
					return errIterationStopped
				}
			}
			return nil
		})
		if err != nil {
			yield(Record{}, err)
		}
	}
}

// TailPages is [Client.Tail] with the events grouped as they arrive, for consumers that flush
// or checkpoint once for each group. It yields no empty page.
func (c *Client) TailPages(ctx context.Context, from Offset) iter.Seq2[Page, error] {
	return c.TailFiltered(ctx, from, Filter{})
}

// TailFiltered is [Client.TailPages] with only the events that match filter, which the server
// applies. While none matches, it yields pages without records whose NextOffset advances.
func (c *Client) TailFiltered(ctx context.Context, from Offset, filter Filter) iter.Seq2[Page, error] {
	return c.TailRange(ctx, TailRequest{From: from, Filter: filter})
}

// TailRequest selects the events of [Client.TailRange].
type TailRequest struct {
	From Offset
	// Since, unless zero, replaces From with the first event whose timestamp is not before it. It may be in the future.
	Since time.Time
	// Until, unless zero, ends the iteration before the first event whose timestamp is not before it.
	Until  time.Time
	Filter Filter
	// RequiresProgress is for a range that has already committed. Idle pages, and servers that state that they have
	// no leader, then do not extend the retries beyond Config.Timeout.
	RequiresProgress bool
}

// TailRange is [Client.TailFiltered] between two times. With request.Until, the iteration ends
// by itself, after a page without records that has IsUntilReached.
func (c *Client) TailRange(ctx context.Context, request TailRequest) iter.Seq2[Page, error] {
	return func(yield func(Page, error) bool) {
		err := c.runTail(ctx, request, func(received tailPage) error {
			page, err := received.decodeRecords()
			if err == nil && !yield(page, nil) {
				return errIterationStopped
			}
			return err
		})
		if err != nil {
			yield(Page{}, err)
		}
	}
}

// tail is the state of one iteration, which outlives connections.
type tail struct {
	client  *Client
	deliver func(tailPage) error
	// request.From is the offset after the last delivered page.
	request          service.ReadRequest
	requiresProgress bool
	// deadline is when retries stop. It counts from the end of the last attempt that got a page or reached a member without a leader.
	deadline time.Time
	delays   retrySchedule
	// archiveDeadline counts from the first failure of the archive since the last page of a server that had reached request.From. It may be zero.
	archiveDeadline time.Time
}

// runTail returns nil if deliver returns errIterationStopped, and at the end time.
func (c *Client) runTail(ctx context.Context, selected TailRequest, deliver func(tailPage) error) error {
	request, err := service.ReadRequest{From: selected.From, Since: selected.Since, Until: selected.Until, Filter: event.Filter(selected.Filter), Limit: 1}.Normalize()
	// The later offsets, and the result of a search by time, come from this cluster.
	storedOffset := request.From
	if err == nil && !request.Since.IsZero() {
		storedOffset = 0
		request.From, err = c.waitForStart(ctx, request)
	}
	if err != nil {
		return err
	}
	t := tail{client: c, request: request, requiresProgress: selected.RequiresProgress, deliver: deliver, deadline: time.Now().Add(c.timeout)}
	for c.getStopReason(ctx) == nil {
		leaderlessHandshakeCount := c.servers.leaderlessHandshakeCount.Load()
		connectCtx, cancel := context.WithDeadline(ctx, t.deadline)
		err := c.attemptQuery(connectCtx, c.view.verifyHistory, func(current *session) error {
			if err := c.checkPosition(connectCtx, current, storedOffset); err != nil {
				return err
			}
			return t.streamPages(ctx, current)
		})
		cancel()
		if errors.Is(err, errIterationStopped) {
			return nil
		}
		if c.getStopReason(ctx) != nil {
			break
		}
		// The tail outlasts a loss of the quorum and a search among partitioned members, also restarted ones, which send no page.
		if !t.requiresProgress && c.servers.leaderlessHandshakeCount.Load() != leaderlessHandshakeCount {
			t.deadline = time.Now().Add(c.timeout)
		} else if problem.IsArchiveFailure(err) {
			t.recordArchiveFailure()
		}
		retryTime, err := t.delays.scheduleRetry(t.deadline, err)
		if err != nil {
			return err
		}
		c.sleepUntil(ctx, retryTime)
	}
	return c.getStopReason(ctx)
}

// recordArchiveFailure undoes the renewals of t.deadline since the first such failure, so that a member
// without a leader does not hide that those with one cannot read the archive.
func (t *tail) recordArchiveFailure() {
	if t.archiveDeadline.IsZero() {
		t.archiveDeadline = time.Now().Add(t.client.timeout)
	}
	if t.archiveDeadline.Before(t.deadline) {
		t.deadline = t.archiveDeadline
	}
}

// streamPages delivers the pages of one connection, and always returns an error.
func (t *tail) streamPages(ctx context.Context, current *session) error {
	type result struct {
		page tailPage
		err  error
	}
	defer current.close()
	results, done := make(chan result, readAheadPageCount), make(chan struct{})
	defer close(done)
	request := clientproto.Request{Kind: clientproto.KindTail, Timeout: tailPageTimeout, Read: t.request}
	err := current.startCall(&request, func(reply clientproto.Reply, err error) {
		select {
		case results <- result{newTailPage(reply.Page), err}:
		case <-done:
		}
	})
	hasReceivedPage, startOffset := false, t.request.From
	for err == nil {
		select {
		case received := <-results:
			if err = received.err; err == nil {
				hasReceivedPage = true
				err = t.deliverPage(received.page)
			}
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	if hasReceivedPage && (!t.requiresProgress || t.request.From != startOffset) {
		t.deadline, t.delays = time.Now().Add(t.client.timeout), retrySchedule{limit: minRetryDelay}
	}
	return err
}

func (t *tail) deliverPage(received tailPage) error {
	// A gateway that has never had a reader may know no offset, and then sends idle pages also at offset 0.
	if received.NextOffset > 0 && received.NextOffset <= received.EndOffset {
		t.archiveDeadline = time.Time{}
	}
	if received.From == received.NextOffset && !received.IsUntilReached {
		return nil
	}
	if received.From != t.request.From {
		return fmt.Errorf("the server sent a page that starts at offset %d, expected %d", received.From, t.request.From)
	}
	if err := t.client.view.observePage(received.Page); err != nil {
		return err
	}
	t.request.From = received.NextOffset
	if err := t.deliver(received); err != nil || !received.IsUntilReached {
		return err
	}
	return errIterationStopped
}
