package chain

import "github.com/quorlog/quorlog/internal/base/event"

// DetachIfDependent calls request.Detach if the leader may hold request until a predecessor arrives, and returns its result.
func DetachIfDependent(request *event.Append, position Position) (isDetached bool) {
	return (request.After != "" || position.Sequence > position.SettledCount) && request.Detach()
}
