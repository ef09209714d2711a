package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/clientproto"
)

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
	// RepeatSince is true if the log has no event at or after the request's Since yet. Earlier
	// events may still commit at NextOffset, so repeat the request instead of continuing there.
	RepeatSince bool
	// IsUntilReached is true if this is the last page before the request's Until: no event with an
	// earlier timestamp follows, or can still commit.
	IsUntilReached bool
}

// Read returns up to request.Limit events. A page is also bounded in bytes, so only an empty
// page, or NextOffset reaching the EndOffset of a leader read, marks the end of the log.
// With request.Filter, an empty page marks the end only if its NextOffset has not advanced.
// request.Wait is shortened to fit the deadline of ctx. It must not end before request.Since;
// [Client.WaitForOffset] waits for a later time.
func (c *Client) Read(ctx context.Context, request ReadRequest) (Page, error) {
	request.Limit = cmp.Or(request.Limit, DefaultReadLimit)
	return c.readRecords(ctx, request.convert())
}

func (c *Client) readRecords(ctx context.Context, request service.ReadRequest) (Page, error) {
	request, err := request.Normalize()
	if err == nil {
		err = c.checkSince(ctx, request)
	}
	if err != nil {
		return Page{}, err
	}
	received, err := c.readPage(ctx, request)
	if err != nil {
		return Page{}, err
	}
	if request.Filter.IsZero() && received.Selection != nil && received.CountBytes() == 0 && received.From < received.NextOffset {
		return Page{}, problem.Errorf(problem.Forbidden, "the token is limited to topics, and the request has no topic; name one of them")
	}
	page, err := decodePage(received)
	page.RepeatSince = request.MustRepeatSince(received)
	return page, err
}

// checkSince accepts a Since that the log has reached, because this host's clock may be behind.
func (c *Client) checkSince(ctx context.Context, request service.ReadRequest) error {
	refusal := request.CheckSince(time.Now())
	if refusal == nil {
		return nil
	}
	page, err := c.readPage(ctx, service.ReadRequest{Since: request.Since, Limit: 1, Consistency: ConsistencyFollower})
	if err != nil || page.From < page.NextOffset {
		return err
	}
	return refusal
}

// FindOffset returns the offset of the first event whose timestamp is not before since. If there is
// none yet, it returns the end of the log, and isFound is false. It is a leader read.
func (c *Client) FindOffset(ctx context.Context, since time.Time) (offset Offset, isFound bool, err error) {
	request, err := service.ReadRequest{Since: since, Limit: 1, Consistency: ConsistencyLeader}.Normalize()
	if err != nil {
		return 0, false, err
	}
	page, err := c.readPage(ctx, request)
	return page.From, page.From < page.NextOffset, err
}

// WaitForOffset returns the offset of the first event whose timestamp is not before since, for
// [Client.Tail]. It waits until that event has committed, also if since is in the future,
// and while servers state that they have no leader.
func (c *Client) WaitForOffset(ctx context.Context, since time.Time) (Offset, error) {
	return c.waitForStart(ctx, service.ReadRequest{Since: since})
}

// waitForStart is WaitForOffset that also returns once the log has passed request.Until.
func (c *Client) waitForStart(ctx context.Context, request service.ReadRequest) (Offset, error) {
	// A zero Since selects offset 0, which is also the first event that is not before it.
	request.Limit, request.Wait, request.Consistency = 1, service.DefaultTimeout, ConsistencyFollower
	request, err := request.Normalize()
	wasRepeated := false
	for err == nil {
		retryTime := time.Now().Add(maxReplyMargin)
		leaderlessHandshakeCount, hasArchiveFailed := c.servers.leaderlessHandshakeCount.Load(), false
		var page service.Page
		attemptCount := 0
		page, err = c.readPageWithObserver(ctx, request, func(err error) {
			attemptCount++
			hasArchiveFailed = hasArchiveFailed || problem.IsArchiveFailure(err)
		})
		if page.From < page.NextOffset || page.IsUntilReached {
			return page.From, nil
		}
		// The wait outlasts a loss of the quorum, as a tail does. If ctx has a deadline, the read has already retried until then.
		_, hasDeadline := ctx.Deadline()
		mayContinue := !hasDeadline && !hasArchiveFailed && errors.Is(err, context.DeadlineExceeded)
		// A read that timed out before any retry, as when this process was suspended, is repeated once.
		wasRepeated = mayContinue && attemptCount <= 1 && !wasRepeated
		if wasRepeated || mayContinue && c.servers.leaderlessHandshakeCount.Load() != leaderlessHandshakeCount {
			err = nil
		}
		if err == nil {
			c.sleepUntil(ctx, retryTime) // Near the deadline of ctx, a read does not wait.
			err = c.getStopReason(ctx)
		}
	}
	return 0, err
}

// readPage requires a normalized request.
func (c *Client) readPage(ctx context.Context, request service.ReadRequest) (service.Page, error) {
	return c.readPageWithObserver(ctx, request, func(error) {})
}

// readPageWithObserver is readPage that passes the result of each attempt to observeAttempt.
func (c *Client) readPageWithObserver(ctx context.Context, request service.ReadRequest, observeAttempt func(error)) (service.Page, error) {
	waitEnd := time.Now().Add(request.Wait)
	transferCtx := ctx
	ctx, cancel := c.applyTimeout(ctx, request.Wait)
	defer cancel()
	if !c.completesArrivingPages {
		transferCtx = ctx
	}
	deadline, _ := ctx.Deadline()
	var received service.Page
	budget := c.queryRetries
	if request.Wait > 0 {
		budget = nil // A long poll may not end for a minute, so it would earn no retry for the others.
	}
	read := func(current *session) error {
		if request.Since.IsZero() {
			if err := c.checkPosition(ctx, current, request.From); err != nil {
				return err
			}
		}
		endOffset, _ := c.view.getPosition()
		request.MinEndOffset = max(request.MinEndOffset, endOffset)
		request.Wait = max(min(time.Until(waitEnd), time.Until(deadline)-2*maxReplyMargin), 0)
		reply, err := current.roundTripWithTransfer(ctx, transferCtx, clientproto.Request{Kind: clientproto.KindRead, Read: request})
		if err != nil {
			return err
		}
		received = reply.Page
		return c.view.observePage(received)
	}
	verify := func(ctx context.Context, current *session) error {
		if request.Consistency == ConsistencyFollower || request.Consistency == ConsistencyDefault && current.role == service.RoleFollower {
			return c.view.verifyHistory(ctx, current)
		}
		return c.view.verifyLeader(ctx, current)
	}
	attempt := func() error {
		err := c.attemptQuery(ctx, verify, read)
		observeAttempt(err)
		return err
	}
	if err := c.runAttempts(ctx, budget, attempt); err != nil {
		return service.Page{}, err
	}
	return received, nil
}

// runLeaderQuery retries query on sessions whose leader is verified.
func (c *Client) runLeaderQuery(ctx context.Context, query func(*session) error) error {
	return c.runAttempts(ctx, c.queryRetries, func() error { return c.attemptQuery(ctx, c.view.verifyLeader, query) })
}

func (c *Client) attemptQuery(ctx context.Context, verify verifier, query func(*session) error) error {
	current, err := c.sessions.acquireReadSession(ctx, verify)
	if err != nil {
		return err
	}
	err = query(current)
	c.sessions.releaseReadSession(current, err)
	return err
}

// listMovingOffsets returns the first offsets of the page's appends that have moved a cursor, in ascending order.
func listMovingOffsets(received service.Page) (offsets []Offset) {
	for _, batch := range received.Batches {
		offsets = batch.AppendMovingOffsets(offsets)
	}
	return offsets
}

func decodePage(received service.Page) (page Page, err error) {
	var records []Record
	if received.Selection == nil {
		records = make([]Record, 0, min(received.NextOffset-received.From, service.MaxPageEvents))
	}
	movingOffsets := listMovingOffsets(received)
	for record, err := range received.Records() {
		if err != nil {
			return Page{}, err
		}
		records = slices.Grow(records, 1)[:len(records)+1]
		records[len(records)-1].assign(&record, movingOffsets)
	}
	return Page{
		Records: records, NextOffset: received.NextOffset, EndOffset: received.EndOffset, IsLeaderRead: received.IsLeaderRead, IsUntilReached: received.IsUntilReached,
	}, nil
}
