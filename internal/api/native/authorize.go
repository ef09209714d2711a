package nativeapi

import (
	"context"
	"errors"
	"math"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/clientproto"
)

// scopesByKind omits the requests that need the admin scope.
var scopesByKind = [math.MaxUint8 + 1]auth.Scope{
	clientproto.KindAppend:         auth.ScopeAppend,
	clientproto.KindRead:           auth.ScopeRead,
	clientproto.KindTail:           auth.ScopeRead,
	clientproto.KindTicket:         auth.ScopeAny,
	clientproto.KindGetCursor:      auth.ScopeRead,
	clientproto.KindListCursors:    auth.ScopeRead,
	clientproto.KindWriteCursor:    auth.ScopeRead,
	clientproto.KindStartWriter:    auth.ScopeAppend,
	clientproto.KindDeleteWriter:   auth.ScopeAppend,
	clientproto.KindListWriters:    auth.ScopeAppend,
	clientproto.KindGetTopic:       auth.ScopeAny,
	clientproto.KindListTopics:     auth.ScopeAny,
	clientproto.KindListSettings:   auth.ScopeAny,
	clientproto.KindFind:           auth.ScopeAny,
	clientproto.KindStatus:         auth.ScopeAny,
	clientproto.KindMembers:        auth.ScopeAny,
	clientproto.KindDiscover:       auth.ScopeAny,
	clientproto.KindPing:           auth.ScopeAny,
	clientproto.KindElections:      auth.ScopeAny,
	clientproto.KindElectionEvents: auth.ScopeAny,
	// authorizeRequest permits this one only to members.
	clientproto.KindCheckKafkaConsumer: auth.ScopeAny,
	// serveAttestation and serveClusterCommand authorize these. That can take seconds, during which pings need answers.
	clientproto.KindAttest:         auth.ScopePublic,
	clientproto.KindClusterCommand: auth.ScopePublic,
}

// authorizeRequest closes a connection whose token has ended, before any reply. The client may have
// a newer token for its next connection, and would take problem.Unauthenticated as final.
func (c *connection) authorizeRequest(request *clientproto.Request) error {
	scope := scopesByKind[request.Kind]
	if request.Reservation > 0 {
		scope = scopesByKind[clientproto.KindWriteCursor]
	}
	err := c.conn.Grant().Authorize(scope)
	if errors.Is(err, problem.Unauthenticated) {
		c.conn.Abort()
	} else if grant := c.conn.Grant(); request.Kind == clientproto.KindCheckKafkaConsumer && grant != nil && grant != auth.MemberGrant {
		err = problem.Errorf(problem.Forbidden, "only a member may send a request of kind %d", request.Kind)
	}
	return err
}

// readPermittedPage lets a token that is limited to topics find an offset by time and verify a
// server's history. Clients do both with an unfiltered read of one event.
func (r *queryRunner) readPermittedPage(ctx context.Context, request service.ReadRequest) (service.Page, error) {
	if r.conn.Grant().HasTopicLimit() && request.Limit == 1 && request.Filter.IsZero() {
		return r.pages.ReadPosition(ctx, request)
	}
	return r.pages.Read(ctx, request)
}

// removeForbiddenLogPositionAppend hides a request ID that may belong to a topic which grant may not read. selection may be nil.
func removeForbiddenLogPositionAppend(selection *event.Selection, grant *auth.Grant) {
	if selection != nil && grant.HasTopicLimit() && !selection.LogPositionAppend.IsSelected {
		selection.LogPositionAppend = event.LogPositionAppend{}
	}
}

// findPermittedRequest confirms an offset that the client already knows without checking the token's
// limits. Each producer asks for that on a new connection, and must not wait for a read of the log.
func (r *queryRunner) findPermittedRequest(ctx context.Context, request *clientproto.Request) (event.Receipt, error) {
	if request.ExpectedOffset != nil && request.RequestID == substituteRequestID {
		return confirmSubstituteAppend(*request.ExpectedOffset, r.server.backend.GetStartOffset())
	}
	if request.ExpectedOffset != nil {
		receipt, err := service.FindRequestAt(ctx, r.server.backend.RequestFinder, request.RequestID, *request.ExpectedOffset)
		if err != nil || receipt.Offset == *request.ExpectedOffset {
			return receipt, err
		}
	}
	return r.client.FindRequest(ctx, &r.server.backend, request.RequestID)
}
