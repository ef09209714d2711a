package nativeapi

import (
	"errors"
	"math"

	"github.com/quorlog/quorlog/internal/auth"
	"github.com/quorlog/quorlog/internal/native"
	"github.com/quorlog/quorlog/internal/problem"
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
