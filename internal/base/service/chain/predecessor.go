package chain

import "github.com/quorlog/quorlog/internal/base/event"

// FollowsCommitted reports whether the position states that the chain's previous append has committed. The `after` of
// an append in a chain names that append, so it needs no lookup then. The sender therefore continues after a trim has
// freed that request ID, and while the archive, which may have its only entry, is down.
func (p Position) FollowsCommitted() bool { return p.Sequence > 0 && p.SettledCount == p.Sequence }

// DetachIfDependent calls request.Detach if the leader may hold request until a predecessor arrives, and returns its result.
func DetachIfDependent(request *event.Append, position Position) (isDetached bool) {
	return (request.After != "" || position.Sequence > 0) && !position.FollowsCommitted() && request.Detach()
}
