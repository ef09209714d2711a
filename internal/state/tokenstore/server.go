package tokenstore

import (
	"context"
	"log/slog"
	"time"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/state/logstate"
)

// Server is a voter's side of the store. All exported fields are required.
type Server struct {
	Authenticator   *auth.Authenticator
	Confirmer       service.CommitConfirmer
	State           *logstate.Client
	Replica         *logstate.Replica
	GetFeatureLevel func() wire.FeatureLevel
	DataDirectory   string
	Logger          *slog.Logger
	Dialer          transport.Dialer
	// ListVoters omits the voters whose address is unknown, and VoterCount includes them.
	ListVoters func() []service.Endpoint
	VoterCount int
	// ListUncommittedBatches is raft.Replica.ListUncommittedBatches.
	ListUncommittedBatches func() (event.Index, []event.Batch)
	// GetArchivedIndex returns the last batch that is recorded as archived.
	GetArchivedIndex func() (_ event.Index, hasArchive bool)
	// HasIntactLog is false if the voter started with an empty log, or one that lost data. A list
	// from that log would accept revoked tokens, so the voter neither uses nor sends one.
	HasIntactLog bool

	// savedCount is the number of IDs in the revocation file.
	savedCount       int
	peerListDeadline time.Time
}

// ServeConn is the handler of transport.ChannelTokens.
func (s *Server) ServeConn(conn *transport.Conn) {
	conn.SetReceiveLimit(maxRequestBytes)
	conn.SetReceiveDeadline(time.Now().Add(2 * service.DefaultTimeout))
	request, err := conn.Receive()
	if err != nil {
		return
	}
	// The peer closes the connection once it has the reply, or no longer needs one.
	go func() {
		_, _ = conn.Receive()
		conn.Close()
	}()
	ctx, cancel := context.WithTimeout(conn.Context(), service.DefaultTimeout)
	defer cancel()
	if err := s.serveRequest(ctx, conn, request); err != nil {
		var encoder wire.Encoder
		problem.ConvertForUser(err, problem.NoQuorum).Encode(&encoder)
		_ = conn.Send(kindProblem, encoder.Buffer) // A failure closes the connection.
	}
	<-conn.Context().Done()
}

func (s *Server) serveRequest(ctx context.Context, conn *transport.Conn, request transport.Frame) error {
	if request.Kind == kindFetch && conn.Peer().Role != transport.RoleClient {
		return s.sendRevocations(ctx, conn)
	}
	if request.Kind == kindFindStored && conn.Peer().Role == service.RoleVoter {
		return s.sendStoredRecords(ctx, conn, request.Payload)
	}
	var reply []byte
	err := conn.Grant().Authorize(auth.ScopeAdmin)
	switch {
	case err != nil:
	case request.Kind == kindPut:
		err = s.putRecord(ctx, request.Payload)
	case request.Kind == kindCheckArchived && len(request.Payload) == len(auth.TokenID{}):
		err = s.checkArchived(ctx, auth.TokenID(request.Payload))
	case request.Kind == kindList:
		if reply, err = s.listEncodedRecords(ctx, len(request.Payload) > 0); err == nil {
			err = conn.Grant().RequireLease()
		}
	default:
		err = problem.Errorf(problem.InvalidRequest, "unknown token request of kind %d", request.Kind)
	}
	if err != nil {
		return err
	}
	return conn.Send(kindRecords, reply)
}

func (s *Server) sendRevocations(ctx context.Context, conn *transport.Conn) error {
	defer time.AfterFunc(confirmationDelay, func() {
		// The copy of one peer's list must not count as a second voter's.
		if !s.isWaitingForPeerList() && (s.HasIntactLog || s.Authenticator.HasMajorityList()) {
			s.applyReplica()
			_ = conn.Send(kindUnconfirmedIDs, encodeIDs(s.Authenticator.ListRevocations()))
		}
	}).Stop()
	for s.waitForCurrentReplica(ctx) != nil {
		if !notify.Sleep(ctx, confirmationDelay) {
			return ctx.Err()
		}
	}
	list := s.applyReplica()
	list.revokedIDs = s.Authenticator.ListRevocations()
	return conn.Send(kindConfirmedList, list.encode())
}

// waitForCurrentReplica lets each voter answer from its own copy, so that a revocation does not
// make the leader send the list to every member.
func (s *Server) waitForCurrentReplica(ctx context.Context) error {
	commit, err := s.Confirmer.ConfirmCommit(ctx)
	if err != nil {
		return err
	}
	return s.Replica.WaitUntil(ctx, func(machine *logstate.Machine) bool { return machine.LogPosition().Index >= commit.Index })
}
