package chain

import "github.com/quorlog/quorlog/internal/base/event"

// DetachIfDependent calls request.Detach if the leader may hold request until a predecessor arrives.
func DetachIfDependent(request *event.Append, position Position) {
	if request.After != "" || position.Sequence > position.SettledCount {
		request.Detach()
	}
}
