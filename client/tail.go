package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/quorlog/quorlog/internal/native"
	"github.com/quorlog/quorlog/internal/service"
)

// tailPageTimeout is how long a responsive server may take to send the next page. It exceeds the
// 5 s after which a server that is partitioned from the leader says so.
const tailPageTimeout = 2 * service.DefaultTimeout

var errIterationStopped = errors.New("the consumer stopped the iteration")

// Tail iterates over the committed events from the offset from, in order, without gaps or
// repeats, and waits for new ones. When a server fails, it resumes through another.
//
// The iteration ends only with a break or after yielding one error: that of ctx, [ErrClosed],
// [ErrHistoryMismatch], or the last failure once no server has delivered for Config.Timeout.
func (c *Client) Tail(ctx context.Context, from Offset) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		err := c.runTail(ctx, from, Filter{}, func(received tailPage) error {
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
	return func(yield func(Page, error) bool) {
		err := c.runTail(ctx, from, filter, func(received tailPage) error {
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
	client     *Client
	deliver    func(tailPage) error
	nextOffset Offset
	filter     Filter
	// deadline is when retries stop. It counts from the end of the last stream that sent a page.
	deadline time.Time
	delays   retrySchedule
}

// runTail returns nil if deliver returns errIterationStopped.
func (c *Client) runTail(ctx context.Context, from Offset, filter Filter, deliver func(tailPage) error) error {
	if err := filter.Validate(); err != nil {
		return err
	}
	t := tail{client: c, filter: filter, deliver: deliver, nextOffset: from, deadline: time.Now().Add(c.timeout)}
	for c.getStopReason(ctx) == nil {
		connectCtx, cancel := context.WithDeadline(ctx, t.deadline)
		err := c.attemptQuery(connectCtx, c.view.verifyHistory, func(current *session) error {
			if err := c.checkPosition(connectCtx, current, t.nextOffset); err != nil {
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
		retryTime, err := t.delays.scheduleRetry(t.deadline, err)
		if err != nil {
			return err
		}
		c.sleepUntil(ctx, retryTime)
	}
	return c.getStopReason(ctx)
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
	request := native.Request{Kind: native.KindTail, Timeout: tailPageTimeout, Read: ReadRequest{From: t.nextOffset, Filter: t.filter}}
	err := current.startCall(&request, func(reply native.Reply, err error) {
		select {
		case results <- result{newTailPage(reply.Page), err}:
		case <-done:
		}
	})
	hasReceivedPage := false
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
	if hasReceivedPage {
		t.deadline, t.delays = time.Now().Add(t.client.timeout), retrySchedule{limit: minRetryDelay}
	}
	return err
}

func (t *tail) deliverPage(received tailPage) error {
	if received.From == received.NextOffset {
		return nil
	}
	if received.From != t.nextOffset {
		return fmt.Errorf("the server sent a page that starts at offset %d, expected %d", received.From, t.nextOffset)
	}
	if err := t.client.view.observePage(received.Page); err != nil {
		return err
	}
	t.nextOffset = received.NextOffset
	return t.deliver(received)
}
