// Package cursor keeps named cursors in the replicated state.
package cursor

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/state/logstate"
)

// Log tells where the committed log ends.
type Log interface {
	service.CommitConfirmer
	// GetEndOffset returns a lower bound, without blocking.
	GetEndOffset() event.Offset
}

// Store implements service.CursorStore.
type Store struct {
	State           *logstate.Client
	Log             Log
	GetFeatureLevel func() wire.FeatureLevel
}

// GetCursor implements service.CursorStore.
func (s Store) GetCursor(ctx context.Context, name string) (service.Cursor, error) {
	if err := checkName(ctx, name); err != nil {
		return service.Cursor{}, err
	}
	entry, err := s.State.GetEntry(ctx, logstate.CursorPrefix+name)
	if errors.Is(err, problem.NotFound) {
		return service.Cursor{}, problem.Errorf(problem.NotFound, "cursor %q does not exist; `quorlog cursors` and GET /v1/cursors list those that do", name)
	} else if err != nil {
		return service.Cursor{}, err
	}
	return decodeCursor(entry)
}

// ListCursors implements service.CursorStore.
func (s Store) ListCursors(ctx context.Context, prefix string) ([]service.CursorStatus, error) {
	entries, err := s.State.ListState(ctx, logstate.CursorPrefix+prefix)
	if err != nil {
		return nil, err
	}
	grant := auth.GetGrant(ctx)
	entries = slices.DeleteFunc(entries, func(entry service.StateEntry) bool {
		return !grant.PermitsCursorName(strings.TrimPrefix(entry.Key, logstate.CursorPrefix))
	})
	for _, entry := range entries {
		if _, err := decodeCursor(entry); err != nil {
			return nil, err
		}
	}
	commit, err := s.Log.ConfirmCommit(ctx)
	if err != nil {
		return nil, err
	}
	cursors := DescribeEntries(entries, commit)
	return cursors, s.markGroupsWithConsumers(ctx, prefix, cursors)
}

// IssueTicket implements service.CursorStore.
func (s Store) IssueTicket(ctx context.Context) (event.IdempotencyToken, error) {
	return s.State.IssueTicket(ctx)
}

// ReserveTicket implements service.CursorStore. Only a token that may write the cursor can delay its writes.
func (s Store) ReserveTicket(ctx context.Context, name string, duration time.Duration) (event.IdempotencyToken, error) {
	err := checkName(ctx, name)
	if err == nil {
		_, err = s.authorizeWrite(ctx, service.CursorWrite{Name: name})
	}
	switch {
	case err != nil:
		return event.IdempotencyToken{}, err
	case s.GetFeatureLevel() < wire.FeatureLevel4:
		return s.IssueTicket(ctx)
	}
	return s.State.ReserveTicket(ctx, logstate.CursorPrefix+name, duration)
}

func checkName(ctx context.Context, name string) error {
	return cmp.Or(service.ValidateCursorName(name), auth.GetGrant(ctx).AuthorizeCursorName(name))
}

// WriteCursor implements service.CursorStore.
func (s Store) WriteCursor(ctx context.Context, write service.CursorWrite) (written service.Cursor, err error) {
	if err = checkName(ctx, write.Name); err == nil && !write.IsDeletion {
		err = s.checkOffset(ctx, write.NextOffset)
	}
	if err != nil {
		return written, err
	}
	var contention service.TicketContention
	startTime := time.Now()
	err = s.State.RunWithClientTicket(ctx, write.Ticket, func(ctx context.Context, ticket event.IdempotencyToken) (err error) {
		write.Ticket = ticket
		// A conditional write conflicts with the other writers instead.
		if duration := contention.GetReservation(); duration > 0 && write.ExpectedVersion == nil {
			if write.Ticket, err = s.ReserveTicket(ctx, write.Name, duration); err != nil {
				return err
			}
		}
		written, err = s.writeWithTicket(ctx, write)
		contention.RecordStaleAttempt(time.Since(startTime)) // No attempt follows any other result.
		startTime = time.Now()
		return err
	})
	return written, err
}

// writeWithTicket checks the owner after write.Ticket was issued. The write is therefore refused as
// stale if the cursor changes after the check, and its one condition stays free for the caller.
func (s Store) writeWithTicket(ctx context.Context, write service.CursorWrite) (written service.Cursor, err error) {
	written = service.Cursor{Name: write.Name, NextOffset: write.NextOffset, KafkaMetadata: write.KafkaMetadata}
	written.IsRewound = write.NextOffset == 0 && !write.IsKafkaCommit && s.GetFeatureLevel() >= wire.FeatureLevel5
	if written.Owner, err = s.authorizeWrite(ctx, write); err != nil {
		return written, err
	}
	if write.RemovesKafkaOffset || write.Owner != nil {
		current, err := s.GetCursor(ctx, write.Name)
		if err != nil && !errors.Is(err, problem.NotFound) {
			return written, err
		}
		if write.RemovesKafkaOffset {
			written.NextOffset, write.IsDeletion = current.NextOffset, err != nil
		}
		// A change of only the owner is no commit of an offset. `cursors set-owner` is conditional, and may repeat the owner.
		isOwnerChange := current.NextOffset == write.NextOffset && (written.Owner != current.Owner || write.ExpectedVersion != nil)
		written.HasNoKafkaOffset = write.RemovesKafkaOffset || current.HasNoKafkaOffset && isOwnerChange
		if isOwnerChange && !write.RemovesKafkaOffset {
			written.KafkaMetadata, written.IsPassed, written.IsMovedByAppend = current.KafkaMetadata, current.IsPassed, current.IsMovedByAppend
			written.IsRewound, written.PassEndOffset, written.PassIndex = current.IsRewound, current.PassEndOffset, current.PassIndex
		}
	}
	change := service.StateWrite{Key: logstate.CursorPrefix + write.Name, Condition: write.Fence}
	if write.ExpectedVersion != nil {
		change.Condition = event.StateCondition{Key: change.Key, Version: *write.ExpectedVersion}
	}
	if write.RequiresNoConsumers {
		// If the version matches now, the ticket refuses the write after a later change, so the condition is free for the group's entry.
		current, err := s.GetCursor(ctx, write.Name)
		if err != nil && !errors.Is(err, problem.NotFound) {
			return written, err
		}
		if group, _, _ := ParseName(write.Name); current.Version == change.Condition.Version {
			change.Condition = event.StateCondition{Key: logstate.KafkaGroupPrefix + group}
		}
	}
	if !write.IsDeletion {
		change.Value = encodeValue(written)
	}
	written.Version, err = s.State.WriteRecord(ctx, event.ControlRecord{Ticket: write.Ticket, StateWrite: change})
	if write.RequiresNoConsumers && errors.Is(err, problem.VersionConflict) {
		err = problem.Errorf(problem.VersionConflict, "cursor %q has changed, or its Kafka group may have consumers", write.Name)
	} else if write.ExpectedVersion != nil && errors.Is(err, problem.VersionConflict) {
		err = problem.Errorf(problem.VersionConflict, "cursor %q does not have version %d, so another client has changed it; read it again", write.Name, *write.ExpectedVersion)
	}
	return written, err
}

// checkOffset keeps a reader from silently skipping the events that will get the offsets below nextOffset.
func (s Store) checkOffset(ctx context.Context, nextOffset event.Offset) error {
	if nextOffset <= s.Log.GetEndOffset() {
		return nil
	}
	commit, err := s.Log.ConfirmCommit(ctx)
	if err == nil && nextOffset > commit.EndOffset {
		return problem.Errorf(problem.InvalidRequest, "next_offset is %d, beyond the end of the log; use 0 to %d", nextOffset, commit.EndOffset)
	}
	return err
}

// DescribeEntries converts the entries under logstate.CursorPrefix, for a log that ends at log position.
// It omits those that it cannot decode. The result is never nil.
func DescribeEntries(entries []service.StateEntry, logPosition event.LogPosition) []service.CursorStatus {
	statuses := make([]service.CursorStatus, 0, len(entries))
	for _, entry := range entries {
		if decoded, err := decodeCursor(entry); err == nil {
			lag := uint64(logPosition.EndOffset - min(decoded.NextOffset, logPosition.EndOffset))
			statuses = append(statuses, service.CursorStatus{Cursor: decoded, Lag: lag, MovesWithAppends: decoded.IsMovedByAppend, IsPassedByTrim: decoded.IsPassed})
		}
	}
	return statuses
}

// maxStatusCursorCount bounds a voter's status, and the series in its metrics.
const maxStatusCursorCount = 10_000

// SelectForStatus keeps the most recently written cursors, sorted by name. It reorders cursors.
func SelectForStatus(cursors []service.CursorStatus) []service.CursorStatus {
	if len(cursors) <= maxStatusCursorCount {
		return cursors
	}
	slices.SortStableFunc(cursors, func(a, b service.CursorStatus) int { return cmp.Compare(b.Version, a.Version) })
	cursors = cursors[:maxStatusCursorCount]
	slices.SortFunc(cursors, func(a, b service.CursorStatus) int { return cmp.Compare(a.Name, b.Name) })
	return cursors
}
