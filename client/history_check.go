package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/quorlog/quorlog/internal/native"
	"github.com/quorlog/quorlog/internal/service"
)

// acknowledgedAppend is evidence of a history for a client that does not read.
type acknowledgedAppend struct {
	requestID string
	offset    Offset
}

// verifyLeader checks a server that follows another leader than the previous one did. That is
// usually a successor, but may be the leader of a copy of the cluster, which has the same ID.
// A move between servers with one leader costs no request, so a storm of reconnects adds no load.
func (v *view) verifyLeader(ctx context.Context, current *session) error {
	v.mutex.Lock()
	previous, lastAppend := v.leader, v.lastAppend
	v.mutex.Unlock()
	if current.leader == (service.Endpoint{}) || current.leader == previous {
		return nil
	}
	if err := v.verifyHistory(ctx, current); err != nil {
		return err
	}
	if err := lastAppend.verifyOffset(ctx, current); err != nil {
		return err
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.leader = current.leader
	return nil
}

func (a acknowledgedAppend) verifyOffset(ctx context.Context, current *session) error {
	if a.requestID == "" {
		return nil
	}
	reply, err := current.roundTrip(ctx, native.Request{Kind: native.KindFind, RequestID: a.requestID})
	if errors.Is(err, ErrNotFound) || err == nil && reply.Receipt.Offset != a.offset {
		return fmt.Errorf("%w: %s does not have the append %q that was acknowledged at offset %d; check whether it is in a copy of the cluster",
			ErrHistoryMismatch, current.address, a.requestID, a.offset)
	}
	return err
}

// connectVerified opens a session that passes verify. It tries the other servers before it returns ErrHistoryMismatch.
func (s *serverSet) connectVerified(ctx context.Context, preferredRole Role, verify func(context.Context, *session) error) (*session, error) {
	mismatchedAddresses := map[string]bool{}
	for {
		opened, err := s.connectForRole(ctx, preferredRole)
		if err != nil {
			return nil, err
		}
		if err = verify(ctx, opened); err == nil {
			return opened, nil
		}
		opened.close()
		if ctx.Err() != nil {
			return nil, newConnectTimeoutError(ctx)
		}
		s.recordFailure(opened.address)
		if !errors.Is(err, ErrHistoryMismatch) || mismatchedAddresses[opened.address] {
			return nil, err
		}
		mismatchedAddresses[opened.address] = true
	}
}
