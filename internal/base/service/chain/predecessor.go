package chain

import "github.com/quorlog/quorlog/internal/base/event"

// OmitSettledPredecessor clears request.After if position states that the chain's previous append has committed. The caller's
// `after` must name that append. The statement is the proof, so the sender continues after a trim has freed that
// request ID, and while the archive, which may have its only entry, is down.
func OmitSettledPredecessor(request *event.Append, position Position) {
	if position.Sequence > 0 && position.SettledCount == position.Sequence {
		request.After = ""
	}
}

// DetachIfDependent calls request.Detach if the leader may hold request until a predecessor arrives, and returns its result.
func DetachIfDependent(request *event.Append, position Position) (isDetached bool) {
	return (request.After != "" || position.Sequence > position.SettledCount) && request.Detach()
}
