package client

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/net/clientproto"
	"github.com/quorlog/quorlog/internal/net/transport"
)

// errNeverConnected makes ErrUnreachable permanent. A client that has never reached a server
// probably has wrong addresses, whereas one that has is probably seeing a restart.
var errNeverConnected = errors.New("check the server addresses and that the cluster is running")

var errNoHandshake = fmt.Errorf("%w: no handshake completed", ErrUnreachable)

var errFollower = errors.New("is a follower; appends need the address of a running gateway or voter")

// dialServer connects to address, whether or not that member has joined a cluster.
func (s *serverSet) dialServer(ctx context.Context, address string) (*session, error) {
	return s.dialWithTimeout(ctx, address, 0)
}

// dialWithTimeout is dialServer with a bound on the TCP connect, unless synTimeout is 0.
func (s *serverSet) dialWithTimeout(ctx context.Context, address string, synTimeout time.Duration) (*session, error) {
	s.counters.dials.Add(1)
	conn, err := transport.Dialer{Identity: &s.identity, Resolver: &s.resolver, ConnectTimeout: synTimeout}.Dial(ctx, address, transport.ChannelClient)
	if errors.Is(err, transport.ErrClusterMismatch) {
		return nil, fmt.Errorf("%w: %w", ErrHistoryMismatch, err)
	}
	if errors.Is(err, ErrUnauthenticated) {
		return nil, err
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnreachable, err)
	}
	return startSession(s.ctx, address, conn, s.silenceTimeout), nil
}

// openDataSession connects to a member of the pinned cluster, and learns of other members.
func (s *serverSet) openDataSession(ctx context.Context, address string, preferredRole Role, synTimeout time.Duration) (*session, error) {
	opened, err := s.dialWithTimeout(ctx, address, synTimeout)
	if err != nil {
		return nil, err
	}
	if err := s.identifyServer(ctx, opened, preferredRole); err != nil {
		opened.close()
		return nil, err
	}
	return opened, nil
}

func (s *serverSet) identifyServer(ctx context.Context, opened *session, preferredRole Role) error {
	var discovery clientproto.Discovery
	request := clientproto.Request{Kind: clientproto.KindDiscover}
	if opened.conn.Version() >= wire.Version4 {
		request.Discovery = s.newDiscoveryQuery()
	}
	startTime := time.Now()
	if err := opened.requestDocument(ctx, request, &discovery); errors.Is(err, ErrUnreachable) {
		return err
	} else if err != nil {
		return fmt.Errorf("%w: discovery through %s: %w", ErrUnreachable, opened.address, err)
	}
	opened.role = discovery.Role
	opened.updateLiveness(func(l *liveness) {
		if l.recordRoundTrip(time.Since(startTime)); preferredRole == service.RoleGateway {
			l.pingDelays = appendPingDelays
		}
	})
	opened.isLeaderless = discovery.Origin == nil
	s.recordDiscovery(opened.address, discovery, opened.isLeaderless)
	if discovery.Origin != nil {
		opened.leader = discovery.Origin.Leader
	}
	// A member without a cluster ID could join a different cluster while the connection is open.
	clusterID := opened.conn.Peer().ClusterID
	if clusterID.IsZero() {
		return fmt.Errorf("%w: the member at %s has not joined a cluster yet; check that the voters are running", ErrNoQuorum, opened.address)
	}
	if err := s.identity.AdoptClusterID(clusterID); err != nil {
		return fmt.Errorf("%w: %s: %w", ErrHistoryMismatch, opened.address, err)
	}
	if opened.isLeaderless {
		s.leaderlessHandshakeCount.Add(1)
	}
	if !canSubstitute(discovery.Role, preferredRole) {
		return fmt.Errorf("%w: the member at %s %w", ErrUnreachable, opened.address, errFollower)
	}
	return nil
}

// connectForRole opens a data session to the best server for requests that suit preferredRole.
func (s *serverSet) connectForRole(ctx context.Context, preferredRole Role) (*session, error) {
	var hasNoQuorumAnswer, hasPermanentFailure atomic.Bool
	open := func(ctx context.Context, address string) (*session, error) {
		opened, err := s.openDataSession(ctx, address, preferredRole, 0)
		if errors.Is(err, ErrNoQuorum) {
			hasNoQuorumAnswer.Store(true)
		} else if err != nil && !isRetryable(err) {
			hasPermanentFailure.Store(true)
		}
		return opened, err
	}
	candidates := s.listCandidates(preferredRole)
	opened, err := s.connectToFirst(ctx, candidates, open)
	// A restarted member that has reached no voter fails the handshake. That counts only if no other server
	// has accepted or rejected this client, so that it hides none of their errors.
	if err != nil && hasNoQuorumAnswer.Load() && !hasPermanentFailure.Load() && !s.identity.ClusterID().IsZero() {
		s.leaderlessHandshakeCount.Add(1)
	}
	if errors.Is(err, errFollower) {
		// The follower has named other members.
		return s.connectToFirst(ctx, s.listCandidates(preferredRole), open)
	}
	if err == nil && preferredRole == service.RoleFollower && opened.role == service.RoleVoter && candidates[0].role != service.RoleFollower {
		return s.replaceWithFollower(ctx, opened, open), nil
	}
	return opened, err
}

// replaceWithFollower returns a session of a follower that voter has named, or else voter.
func (s *serverSet) replaceWithFollower(ctx context.Context, voter *session, open func(context.Context, string) (*session, error)) *session {
	first := s.listCandidates(service.RoleFollower)[0]
	if first.role != service.RoleFollower {
		return voter
	}
	// The follower's address may be unreachable from here, and the read needs the rest of its time.
	timeout := followerConnectTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, time.Until(deadline)/4)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	follower, err := s.attemptConnection(ctx, first.address, open)
	if err != nil {
		s.recordFailure(first.address)
		return voter
	}
	if voter.isLeaderless {
		s.recordFailure(voter.address) // If follower fails too, another voter may name one that has a leader.
	}
	voter.close()
	return follower
}

func newConnectTimeoutError(ctx context.Context) error {
	return fmt.Errorf("%w: %w", errNoHandshake, ctx.Err())
}
