package feed

import (
	"context"
	"errors"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
)

// pendingRead drives a feedplan.Read.
type pendingRead struct {
	feedplan.Read
	waiter
	waitEndTime time.Time
}

// Read implements service.Reader. Its errors are problem.NoQuorum if a leader read cannot be
// confirmed, and otherwise problem.Lagging.
func (l *Log) Read(ctx context.Context, request service.ReadRequest) (service.Page, error) {
	request, err := request.Normalize()
	if err != nil {
		return service.Page{}, err
	}
	read := l.beginRead(ctx, request)
	logPosition, err := read.awaitAnswer(ctx)
	from := request.From
	if err == nil && !request.Since.IsZero() {
		from, logPosition, err = read.resolveTimestamp(ctx, logPosition)
	}
	if err != nil {
		return service.Page{}, err
	}
	for {
		page, err := read.readPage(ctx, request, from, logPosition)
		// A read by timestamp begins at the start of the log, also if this member has only now learned of that start.
		startOffset, isTrimmed := service.GetStartOffset(err)
		if !isTrimmed || request.Since.IsZero() || startOffset <= from {
			return page, err
		}
		from, read.Start = startOffset, feedplan.AtOffset(startOffset)
		if logPosition, err = read.awaitAnswer(ctx); err != nil {
			return service.Page{}, err
		}
	}
}

// readPage takes a result of awaitAnswer.
func (r *pendingRead) readPage(ctx context.Context, request service.ReadRequest, from event.Offset, logPosition event.LogPosition) (service.Page, error) {
	l := r.log
	err := l.checkReadStart(ctx, from)
	if err != nil {
		return service.Page{}, err
	}
	page := service.Page{From: from, NextOffset: from, EndOffset: logPosition.EndOffset, EndTimestamp: logPosition.Timestamp, IsLeaderRead: r.IsLeaderRead}
	if from < logPosition.EndOffset && !request.OmitsEvents {
		if page.Batches, page.NextOffset, err = l.pages.readPage(ctx, from, request.Limit, logPosition); err != nil {
			return service.Page{}, l.convertReadError(err)
		}
	}
	return page, nil
}

func (l *Log) beginRead(ctx context.Context, request service.ReadRequest) *pendingRead {
	now := time.Now()
	read := &pendingRead{waiter: waiter{log: l, startTime: now}, waitEndTime: now.Add(request.Wait), Read: feedplan.Read{
		Start:        feedplan.AtOffset(request.From),
		MinEndOffset: request.MinEndOffset,
		MayWait:      request.Wait > 0,
		IsLeaderRead: request.Consistency == service.ConsistencyLeader ||
			request.Consistency == service.ConsistencyDefault && l.config.Role != service.RoleFollower,
	}}
	if !request.Since.IsZero() {
		read.Start = feedplan.AtTimestamp(event.Timestamp(request.Since.UnixNano()))
	}
	// The log position of an unsubscribed gateway advances only by confirmations. Without this one,
	// its follower reads would return the same short page, and an old EndOffset with a full page.
	l.mutex.Lock()
	isReceiving, endOffset := l.isReceivingLocked(), l.view.LogPosition().EndOffset
	isLogPositionOld := clock.Now().Sub(max(l.confirmTime, l.refreshFailureTime)) >= feedplan.ConfirmInterval
	l.mutex.Unlock()
	hasFullPage := request.Since.IsZero() && endOffset >= max(request.From+event.Offset(request.Limit), request.MinEndOffset)
	needsNewEnd := request.OmitsEvents && request.MinEndOffset == 0
	if !isReceiving && (!hasFullPage || needsNewEnd || isLogPositionOld) && !read.IsLeaderRead {
		if logPosition, err := l.confirmCommitBy(ctx, now.Add(refreshTimeout)); err == nil {
			read.Confirmed = &logPosition
		} else if ctx.Err() == nil {
			l.mutex.Lock()
			l.refreshFailureTime = clock.Now()
			l.mutex.Unlock()
		}
	}
	return read
}

// awaitAnswer returns a log position with which the read may be answered, by an empty page if the log position
// does not reach Start.
func (r *pendingRead) awaitAnswer(ctx context.Context) (event.LogPosition, error) {
	l := r.log
	for {
		l.mutex.Lock()
		step, logPosition, changed := l.view.DecideRead(r.Read), l.view.LogPosition(), l.watchViewLocked()
		l.mutex.Unlock()
		var err error
		switch step {
		case feedplan.StepServe, feedplan.StepAnswerEmpty:
			return logPosition, nil
		case feedplan.StepFail:
			err = l.CheckDivergence()
		case feedplan.StepConfirm:
			err = r.confirmCommit(ctx)
		case feedplan.StepAwaitLogPosition:
			if err = r.awaitChange(ctx, changed, noTimeout); err != nil {
				err = r.newLagError(logPosition)
			}
		case feedplan.StepAwaitEvent:
			if remaining := time.Until(r.waitEndTime); remaining <= 0 {
				r.EndWait()
			} else if err = r.awaitChange(ctx, changed, remaining); err != nil {
				err = r.newConfirmationError(err)
			}
		}
		if err != nil {
			return event.LogPosition{}, err
		}
	}
}

func (r *pendingRead) confirmCommit(ctx context.Context) error {
	// The time that ctx allows for the wait is not spent on a leader that does not answer.
	deadline := time.Now().Add(service.DefaultTimeout)
	if requestDeadline, ok := ctx.Deadline(); ok && !r.MayWait {
		deadline = requestDeadline
	}
	logPosition, err := r.log.confirmCommitBy(ctx, deadline)
	if err != nil {
		return r.newConfirmationError(err)
	}
	r.Confirmed = &logPosition
	return nil
}

// resolveTimestamp converts a read by timestamp, which log position may answer, to a read by offset.
func (r *pendingRead) resolveTimestamp(ctx context.Context, logPosition event.LogPosition) (event.Offset, event.LogPosition, error) {
	if !r.Start.IsReachedBy(logPosition) {
		return logPosition.EndOffset, logPosition, nil
	}
	from, err := r.log.findFirstOffset(ctx, r.Start)
	if startOffset, isTrimmed := service.GetStartOffset(err); isTrimmed {
		from = startOffset
	} else if err != nil {
		return 0, logPosition, r.log.convertReadError(err)
	}
	// That batch and its successors may have no events, so the read rules apply again.
	r.Start = feedplan.AtOffset(from)
	logPosition, err = r.awaitAnswer(ctx)
	return from, logPosition, err
}

// findFirstOffset returns the first offset of the committed batch at position.
func (l *Log) findFirstOffset(ctx context.Context, position feedplan.Position) (event.Offset, error) {
	if err := l.checkRetained(position); err != nil {
		return 0, err
	}
	batches, err := l.readForReader(ctx, fetchRequest{Query: feedplan.NewQuery(position, 1)}, feedplan.IsolationTimeout)
	if err != nil {
		return 0, err
	}
	return batches[0].FirstOffset(), l.checkReadStart(ctx, batches[0].FirstOffset())
}

func (r *pendingRead) newLagError(logPosition event.LogPosition) error {
	r.log.mutex.Lock()
	required := max(r.MinEndOffset, r.log.view.GetConfirmedLogPosition().EndOffset)
	r.log.mutex.Unlock()
	return problem.Errorf(problem.Lagging, "this member has not caught up: its end offset is %d, and the read needs %d; retry, or use another member", logPosition.EndOffset, required)
}

func (r *pendingRead) newConfirmationError(cause error) error {
	code := problem.Lagging
	if r.IsLeaderRead {
		code = problem.NoQuorum
	}
	return problem.Errorf(code, "this member cannot confirm the end of the log with a leader (%s); retry, or use another member", problem.Convert(cause, code).Detail)
}

func (l *Log) convertReadError(err error) error {
	if errors.Is(err, problem.Trimmed) {
		return err
	}
	l.logHistoryMismatch(err)
	if errors.Is(err, errArchiveFailed) && !errors.Is(err, feedplan.ErrHistoryMismatch) {
		return problem.NewArchiveFailure(problem.Convert(err, problem.Lagging).Detail)
	}
	return problem.Errorf(problem.Lagging, "this member cannot obtain the events (%s); retry, or use another member", problem.Convert(err, problem.Lagging).Detail)
}

func (l *Log) logHistoryMismatch(err error) {
	if errors.Is(err, feedplan.ErrHistoryMismatch) {
		l.config.Logger.Error("members hold different histories", "error", err)
	}
}
