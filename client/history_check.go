package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/clientproto"
)

// acknowledgedAppend is evidence of a history for a client that does not read.
type acknowledgedAppend struct {
	requestID string
	offset    Offset
}

// verifier fails if the server behind current must not get the caller's request.
type verifier func(ctx context.Context, current *session) error

// verifyLeader checks, once for each session, that the server's leader has this client's history.
// It precedes the first request that the leader answers. The leader's name and address are no
// evidence, because voters that all returned from images have the same, and a server may name no leader.
func (v *view) verifyLeader(ctx context.Context, current *session) error {
	if current.isLeaderVerified.Load() {
		return nil
	}
	v.mutex.Lock()
	lastAppend := v.lastAppend
	v.mutex.Unlock()
	// The lookup is first, because it waits for an election and fails without a quorum as an append does.
	if err := lastAppend.verifyOffset(ctx, current); err != nil {
		return err
	}
	if err := v.verifyHistory(ctx, current); err != nil {
		return err
	}
	current.isLeaderVerified.Store(true)
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.leader = cmp.Or(current.leader, v.leader)
	return nil
}

// verifyReadSession involves the leader only if it has changed, so that follower reads need no quorum.
func (v *view) verifyReadSession(ctx context.Context, current *session) error {
	if err := v.verifyHistory(ctx, current); err != nil {
		return err
	}
	v.mutex.Lock()
	previous := v.leader
	v.mutex.Unlock()
	if current.leader == (service.Endpoint{}) || current.leader == previous {
		return nil
	}
	return v.verifyLeader(ctx, current)
}

func (a acknowledgedAppend) verifyOffset(ctx context.Context, current *session) error {
	if a.requestID == "" {
		return nil
	}
	request := clientproto.Request{Kind: clientproto.KindFind, RequestID: a.requestID, ExpectedOffset: &a.offset}
	reply, err := current.roundTrip(ctx, request)
	// The token's limits apply only if the append has another offset.
	if errors.Is(err, ErrNotFound) || errors.Is(err, ErrForbidden) || err == nil && reply.Receipt.Offset != a.offset {
		return a.newMismatchError(current)
	}
	return err
}

func (a acknowledgedAppend) newMismatchError(current *session) error {
	return fmt.Errorf("%w: %s does not have the append %q that was acknowledged at offset %d; check whether its voters were restored from images",
		ErrHistoryMismatch, current.address, a.requestID, a.offset)
}

// connectVerified opens a session that passes verify. It tries the other servers before it returns ErrHistoryMismatch.
func (s *serverSet) connectVerified(ctx context.Context, preferredRole Role, verify verifier) (*session, error) {
	mismatchedAddresses := map[string]bool{}
	for {
		opened, err := s.connectForRole(ctx, preferredRole)
		if err != nil {
			return nil, err
		}
		// A server without a leader cannot catch up, and would hold the reader for seconds in the hope of one.
		verifyCtx, cancel := ctx, context.CancelFunc(func() {})
		if preferredRole != service.RoleGateway && opened.isLeaderless && s.hasHealthyAlternative(opened.address) {
			verifyCtx, cancel = context.WithTimeout(ctx, leaderlessVerificationTimeout)
		}
		err = verify(verifyCtx, opened)
		isExpired := verifyCtx.Err() != nil
		if cancel(); err == nil {
			return opened, nil
		}
		opened.close()
		if ctx.Err() != nil {
			return nil, newConnectTimeoutError(ctx)
		} else if isExpired {
			err = fmt.Errorf("%w: %s follows no leader, and has not confirmed this client's history", ErrLagging, opened.address)
		}
		s.recordError(opened.address, err)
		if !errors.Is(err, ErrHistoryMismatch) || mismatchedAddresses[opened.address] {
			return nil, err
		}
		mismatchedAddresses[opened.address] = true
	}
}
