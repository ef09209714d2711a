package tokenstore

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/net/transport"
)

// Admin changes and lists the store. It needs a token with the admin scope, and a quorum.
type Admin struct {
	Dialer transport.Dialer
	// VoterAddresses is tried in order. Each call moves the voter that answered it to the front.
	VoterAddresses []string
}

// PutRecord adds a token to the list, or revokes it. It never undoes a revocation.
func (a Admin) PutRecord(ctx context.Context, record Record) error {
	minVersion := wire.OldestVersion
	// A voter of v0.3.0 would store the record without the check of the feature level.
	if !record.IsRevoked && record.needsFeatureLevel4() {
		minVersion = wire.Version4
	}
	_, err := a.callAnyVoter(ctx, kindPut, record.encode(), minVersion)
	return err
}

// ErrArchiveUnchecked is the result of WaitUntilArchived if all voters that answer are below wire version 5.
var ErrArchiveUnchecked = errors.New("the voters run an earlier release, which cannot tell whether an archive has the revocation")

// WaitUntilArchived returns nil once the cluster's archive, if any, has the record of the token with id.
func (a Admin) WaitUntilArchived(ctx context.Context, id auth.TokenID) (failure error) {
	for isRunning := true; isRunning; isRunning = notify.Sleep(ctx, retryBackoff.Max) {
		hasOldVoter := false
		for _, address := range a.VoterAddresses {
			_, err := a.callVoter(ctx, address, kindCheckArchived, id[:], wire.OldestVersion)
			code, isAnswer := errors.AsType[problem.Code](err)
			switch {
			case err == nil:
				return nil
			case code == problem.InvalidRequest:
				hasOldVoter = true
			case isAnswer || failure == nil:
				failure = err
			}
		}
		if hasOldVoter && !errors.As(failure, new(problem.Code)) {
			return ErrArchiveUnchecked
		}
	}
	return failure
}

// ListRecords returns the records, sorted by ID.
func (a Admin) ListRecords(ctx context.Context) ([]Record, error) {
	return a.callAnyVoter(ctx, kindList, []byte{1}, wire.OldestVersion)
}

// callAnyVoter retries until ctx ends.
func (a Admin) callAnyVoter(ctx context.Context, kind transport.Kind, payload []byte, minVersion wire.Version) ([]Record, error) {
	failure := errors.New("no voter is known")
	for isRunning := len(a.VoterAddresses) > 0; isRunning; isRunning = notify.Sleep(ctx, retryBackoff.Max) {
		for index, address := range a.VoterAddresses {
			records, err := a.callVoter(ctx, address, kind, payload, minVersion)
			code, isAnswer := errors.AsType[problem.Code](err)
			if err == nil || isAnswer && code != problem.NoQuorum && code != problem.OutcomeUnknown {
				a.VoterAddresses[0], a.VoterAddresses[index] = address, a.VoterAddresses[0]
				return records, err
			}
			// The answer of a voter explains more than a failed connection, and no later one makes an unknown outcome known.
			if previous, hasAnswer := errors.AsType[problem.Code](failure); !hasAnswer || isAnswer && previous != problem.OutcomeUnknown {
				failure = fmt.Errorf("voter at %s: %w", address, err)
			}
		}
	}
	return nil, failure
}

func (a Admin) callVoter(ctx context.Context, address string, kind transport.Kind, payload []byte, minVersion wire.Version) ([]Record, error) {
	if err := a.Dialer.GetResolver().WaitUntilResolved(ctx, address); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, service.DefaultTimeout+time.Second)
	defer cancel()
	conn, err := openConn(ctx, a.Dialer, address)
	if err != nil {
		return nil, err
	} else if conn.Version() < minVersion {
		return nil, errNeedsFeatureLevel4
	}
	if err := conn.Send(kind, payload); err != nil {
		return nil, err
	}
	reply, err := receiveReply(conn)
	if err != nil {
		return nil, err
	}
	return decodeRecords(reply.Payload)
}
