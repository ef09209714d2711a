package nativeapi

import (
	"context"
	"errors"
	"math"

	"github.com/quorlog/quorlog/internal/auth"
	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/native"
	"github.com/quorlog/quorlog/internal/problem"
	"github.com/quorlog/quorlog/internal/service"
	"github.com/quorlog/quorlog/internal/wire"
)

// scopesByKind omits the requests that need the admin scope.
var scopesByKind = [math.MaxUint8 + 1]auth.Scope{
	native.KindAppend:         auth.ScopeAppend,
	native.KindRead:           auth.ScopeRead,
	native.KindTail:           auth.ScopeRead,
	native.KindTicket:         auth.ScopeRead,
	native.KindGetCursor:      auth.ScopeRead,
	native.KindListCursors:    auth.ScopeRead,
	native.KindWriteCursor:    auth.ScopeRead,
	native.KindGetTopic:       auth.ScopeAny,
	native.KindListTopics:     auth.ScopeAny,
	native.KindFind:           auth.ScopeAny,
	native.KindStatus:         auth.ScopeAny,
	native.KindMembers:        auth.ScopeAny,
	native.KindDiscover:       auth.ScopeAny,
	native.KindPing:           auth.ScopeAny,
	native.KindElections:      auth.ScopeAny,
	native.KindElectionEvents: auth.ScopeAny,
}

// authorizeRequest closes a connection whose token has ended, before any reply. The client may have
// a newer token for its next connection, and would take problem.Unauthenticated as final.
func (c *connection) authorizeRequest(request *native.Request) error {
	err := c.conn.Grant().Authorize(scopesByKind[request.Kind])
	if errors.Is(err, problem.Unauthenticated) {
		c.conn.Abort()
	} else if err == nil && request.Kind == native.KindAppend {
		err = c.conn.Grant().AuthorizeAppend(&request.Append)
	}
	return err
}

// readPermittedPage lets a token that is limited to topics find an offset by time and verify a
// server's history. Clients do both with an unfiltered read of one event. A client of wire version 1
// would report that page as empty, so it is refused.
func (r *queryRunner) readPermittedPage(ctx context.Context, request service.ReadRequest) (service.Page, error) {
	if r.conn.Grant().HasTopicLimit() && request.Limit == 1 && request.Filter.IsZero() && r.conn.Version() >= wire.Version2 {
		return r.pages.ReadPosition(ctx, request)
	}
	return r.pages.Read(ctx, request)
}

// findPermittedRequest confirms an offset that the client already knows without checking the token's
// limits. Each producer asks for that on a new connection, and must not wait for a read of the log.
func (r *queryRunner) findPermittedRequest(ctx context.Context, request *native.Request) (event.Receipt, error) {
	if request.ExpectedOffset != nil {
		if receipt, err := r.server.backend.FindRequest(ctx, request.RequestID); err != nil || receipt.Offset == *request.ExpectedOffset {
			return receipt, err
		}
	}
	return r.client.FindRequest(ctx, &r.server.backend, request.RequestID)
}
