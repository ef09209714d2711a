package node

import (
	"errors"

	"github.com/quorlog/quorlog/internal/base/problem"
)

// NeedsUplink reports whether an append of the voter's own client, which its own Sequencing has
// answered with localErr, continues in forward.Forwarder.SubmitAfterLocalCopy. Otherwise localErr is its result.
func NeedsUplink(localErr error) bool {
	return errors.Is(localErr, problem.NotLeader) || errors.Is(localErr, problem.OutcomeUnknown)
}
