package voter

import (
	"context"
	"errors"
	"time"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/read/readfilter"
	"github.com/quorlog/quorlog/internal/server/voter/logclock"
	"github.com/quorlog/quorlog/internal/state/logstate"
)

// TrimLog implements service.Trimmer. This voter only proposes the trim, and logstate.Machine decides it.
func (t *tieredLog) TrimLog(ctx context.Context, request service.TrimRequest, ticket event.IdempotencyToken) (service.TrimResult, error) {
	return t.trimLog(ctx, request, ticket, true)
}

// trimLog takes false for a retention, which Kafka groups with random IDs would stop for ever: they need not commit, and each start has a new name.
func (t *tieredLog) trimLog(ctx context.Context, request service.TrimRequest, ticket event.IdempotencyToken, protectsAllGroups bool) (service.TrimResult, error) {
	if err := t.validateTrim(ctx, request); err != nil {
		return service.TrimResult{}, err
	}
	for {
		record, result, err := t.planTrim(ctx, request, protectsAllGroups)
		if err == nil && result.EventCount > 0 && !request.IsDryRun {
			_, err = t.host.State.WriteWithTicket(ctx, service.StateWrite{Key: logstate.TrimKey, Value: record.Encode()}, ticket)
		}
		// A cursor or the start has moved since the plan.
		if errors.Is(err, problem.VersionConflict) || errors.Is(err, problem.Trimmed) {
			switch {
			case !notify.Sleep(ctx, raft.HeartbeatInterval):
				err = problem.Errorf(problem.Overloaded, "cursors or other trims kept changing the start that this trim may set; repeat it")
			case ticket != (event.IdempotencyToken{}) && errors.Is(err, problem.VersionConflict):
				err = problem.Errorf(problem.StaleTicket, "a cursor or the start has moved, and the ticket is used; retry with a new ticket")
			default:
				continue
			}
		}
		if err == nil && !request.IsDryRun {
			err = t.waitUntilStated(ctx, result.StartOffset)
		}
		if err != nil {
			return service.TrimResult{}, problem.Convert(err, problem.Lagging)
		}
		return result, nil
	}
}

func (t *tieredLog) validateTrim(ctx context.Context, request service.TrimRequest) error {
	switch now := t.consensus.wallClocks.readWallClock(); {
	case (request.BeforeOffset == nil) == request.BeforeTime.IsZero():
		return problem.Errorf(problem.InvalidRequest, "a trim needs either before_offset or before_time")
	case request.BeforeTime.After(now.Add(logclock.Tolerance)):
		return problem.Errorf(problem.InvalidRequest, "the time %s is in the future, so the trim would remove every event; use a time before %s",
			request.BeforeTime.UTC().Format(time.RFC3339), now.UTC().Format(time.RFC3339))
	case t.GetFeatureLevel() < wire.FeatureLevel4:
		return problem.Errorf(problem.InvalidRequest, "a trim needs feature level 4; upgrade the members that `quorlog status` names")
	}
	if err := t.getAppendRefusal(); err != nil {
		return err
	}
	return auth.GetGrant(ctx).RequireLease()
}

// resolveTrimOffset returns an offset of at most commit.EndOffset.
func (t *tieredLog) resolveTrimOffset(ctx context.Context, request service.TrimRequest, commit event.LogPosition) (event.Offset, error) {
	if offset := request.BeforeOffset; offset != nil && *offset > commit.EndOffset {
		return 0, problem.Errorf(problem.InvalidRequest, "the offset %d is beyond the end of the log; use 0 to %d", *offset, commit.EndOffset)
	} else if offset != nil {
		return *offset, nil
	}
	// This search starts earlier wherever a wrong clock has given events too low a timestamp.
	search := service.ReadRequest{Since: request.BeforeTime, Limit: 1, OmitsEvents: true, Consistency: service.ConsistencyLeader}
	page, err := readfilter.NewSource(t.consensus.log, new(service.ReadSupport), nil, search).Read(ctx, search)
	return min(page.From, commit.EndOffset), err
}

// findLastBatchBefore returns the last batch with events that ends at or before offset, or zero if that is trimmed. A later batch
// without events would give the trim a later timestamp, and so let a retention cross each idle period of the log at once.
func (t *tieredLog) findLastBatchBefore(ctx context.Context, offset, startOffset event.Offset) (event.LogPosition, error) {
	batch, err := t.ReadBatchAt(ctx, offset-1)
	if err == nil && batch.EndOffset() > offset {
		if batch.FirstOffset() <= startOffset {
			return event.LogPosition{}, nil
		}
		batch, err = t.ReadBatchAt(ctx, batch.FirstOffset()-1)
	}
	if err != nil {
		return event.LogPosition{}, err
	}
	return batch.LogPosition(), nil
}

// estimateTrimmedBytes counts only this voter's disk if the archive does not answer.
func (t *tieredLog) estimateTrimmedBytes(ctx context.Context, from, end event.Offset) (byteCount int64) {
	if t.archiver != nil && from < min(end, t.Base().EndOffset) {
		ctx, cancel := context.WithTimeout(ctx, service.DefaultTimeout/2)
		defer cancel()
		fromBytes, fromError := t.archiver.MeasureBytesBefore(ctx, from)
		if endBytes, err := t.archiver.MeasureBytesBefore(ctx, min(end, t.Base().EndOffset)); fromError == nil && err == nil {
			byteCount = endBytes - fromBytes
		}
	}
	return byteCount + t.EstimateBytesBefore(end) - t.EstimateBytesBefore(from)
}

// waitUntilStated returns once a leader read would fail below startOffset, whichever member serves it.
func (t *tieredLog) waitUntilStated(ctx context.Context, startOffset event.Offset) error {
	for {
		stated, err := t.host.Uplink.ConfirmLogStart(ctx)
		if err == nil && stated.EndOffset >= startOffset {
			return nil
		}
		if !notify.Sleep(ctx, raft.HeartbeatInterval) {
			return problem.Errorf(problem.OutcomeUnknown, "the trim has committed, and the leader has not confirmed it; repeat it")
		}
	}
}
