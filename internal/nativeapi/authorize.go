package nativeapi

import (
	"math"

	"github.com/quorlog/quorlog/internal/auth"
	"github.com/quorlog/quorlog/internal/native"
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
	native.KindFind:           auth.ScopeAny,
	native.KindStatus:         auth.ScopeAny,
	native.KindMembers:        auth.ScopeAny,
	native.KindDiscover:       auth.ScopeAny,
	native.KindPing:           auth.ScopeAny,
	native.KindElections:      auth.ScopeAny,
	native.KindElectionEvents: auth.ScopeAny,
}
