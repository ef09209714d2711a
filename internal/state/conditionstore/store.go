// Package conditionstore reads the versions of keys, and keeps the epochs of writers, in the replicated state.
package conditionstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/state/logstate"
)

// The value of a writer's key is:
//
//	writerValueVersion u8 | owner bytes
const writerValueVersion = 1

// Store implements service.ConditionStore.
type Store struct {
	State           *logstate.Client
	Log             service.CommitConfirmer
	GetFeatureLevel func() wire.FeatureLevel
	GetClusterID    func() event.ClusterID
}

// hasLevel4 first hears from a leader if it must, because a new member knows no level.
func (s Store) hasLevel4(ctx context.Context) (_ bool, err error) {
	if s.GetFeatureLevel() < wire.FeatureLevel4 {
		_, err = s.Log.ConfirmCommit(ctx)
	}
	return s.GetFeatureLevel() >= wire.FeatureLevel4, err
}

// GetKeyVersion implements service.ConditionStore.
func (s Store) GetKeyVersion(ctx context.Context, topic string, key []byte) (service.KeyVersion, error) {
	if err := cmp.Or(auth.GetGrant(ctx).AuthorizeTopic(topic), event.ValidateTopic(topic)); err != nil {
		return service.KeyVersion{}, err
	}
	if isSupported, err := s.hasLevel4(ctx); !isSupported {
		return service.KeyVersion{}, cmp.Or(err, logstate.NewUnversionedError(topic))
	}
	return s.State.GetKeyVersion(ctx, topic, key)
}

// StartWriter implements service.ConditionStore. The epoch follows from the version of the writer's key, so it is never used again, even after a deletion.
func (s Store) StartWriter(ctx context.Context, name string, ticket event.IdempotencyToken) (service.Writer, error) {
	return s.writeWriter(ctx, name, false, ticket)
}

// DeleteWriter implements service.ConditionStore.
func (s Store) DeleteWriter(ctx context.Context, name string, ticket event.IdempotencyToken) error {
	_, err := s.writeWriter(ctx, name, true, ticket)
	return err
}

// writeWriter checks the owner after the ticket was issued, so the write is refused as stale if the owner changes afterwards.
func (s Store) writeWriter(ctx context.Context, name string, isDeletion bool, clientTicket event.IdempotencyToken) (written service.Writer, _ error) {
	if err := cmp.Or(event.ValidateWriterName(name), auth.GetGrant(ctx).AuthorizeCursorName(name)); err != nil {
		return written, err
	}
	if isSupported, err := s.hasLevel4(ctx); !isSupported {
		return written, cmp.Or(err, problem.Errorf(problem.InvalidRequest, "writers need feature level 4; upgrade the members that `quorlog status` names"))
	}
	written.Name = name
	err := s.State.RunWithClientTicket(ctx, clientTicket, func(ctx context.Context, ticket event.IdempotencyToken) (err error) {
		if written.Owner, err = s.authorizeOwner(ctx, name); err != nil {
			return err
		}
		record := event.ControlRecord{Ticket: ticket, StateWrite: event.StateWrite{Key: logstate.WriterPrefix + name}}
		if !isDeletion {
			encoder := wire.Encoder{Buffer: []byte{writerValueVersion}}
			encoder.PutString(written.Owner)
			record.Value = encoder.Buffer
		}
		index, err := s.State.WriteRecord(ctx, record)
		written.Epoch = s.GetClusterID().GetWriterEpoch(index)
		return err
	})
	return written, err
}

// authorizeOwner returns the owner of an existing writer, or the one that a new writer gets.
func (s Store) authorizeOwner(ctx context.Context, name string) (owner string, _ error) {
	grant := auth.GetGrant(ctx)
	if grant == nil {
		return "", nil
	}
	entry, err := s.State.GetEntry(ctx, logstate.WriterPrefix+name)
	if errors.Is(err, problem.NotFound) {
		return grant.GetTokenName(), nil
	} else if err != nil {
		return "", err
	}
	current, err := s.decodeWriter(entry)
	if err == nil && current.Owner != "" && current.Owner != grant.GetTokenName() && !grant.IsAdmin() {
		err = problem.Errorf(problem.Forbidden, "writer %q belongs to the token name %q, and this token is %q; use another name, or have an admin run `quorlog writers delete`",
			name, current.Owner, grant.GetTokenName())
	}
	return current.Owner, err
}

// ListWriters implements service.ConditionStore.
func (s Store) ListWriters(ctx context.Context) ([]service.Writer, error) {
	entries, err := s.State.ListState(ctx, logstate.WriterPrefix+auth.GetGrant(ctx).GetCursorPrefix())
	writers := make([]service.Writer, len(entries))
	for i := 0; i < len(entries) && err == nil; i++ {
		writers[i], err = s.decodeWriter(entries[i])
	}
	return writers, err
}

func (s Store) decodeWriter(entry service.StateEntry) (service.Writer, error) {
	decoder := wire.NewDecoder(entry.Value)
	decoder.ReadVersion("writer", writerValueVersion)
	decoded := service.Writer{Fence: event.Fence{Name: strings.TrimPrefix(entry.Key, logstate.WriterPrefix), Epoch: s.GetClusterID().GetWriterEpoch(entry.Version)}, Owner: decoder.ReadString()}
	if err := decoder.Finish(); err != nil {
		return decoded, fmt.Errorf("read writer %q: %w", decoded.Name, err)
	}
	return decoded, nil
}
