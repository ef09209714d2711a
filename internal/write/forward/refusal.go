package forward

import (
	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/problem"
)

// IsRefusing reports whether every new operation is refused at once, because the Forwarder is
// closed or has had no route for NoQuorumTimeout.
func (f *Forwarder[Token]) IsRefusing(now clock.Instant) bool {
	return f.isClosed || !f.route.exists() && now >= f.refusalStart
}

// RefuseUnsentCopy ends the attempt of a copy from Effects that the driver could not encode for its
// peer. The result is refusal, unless another copy may commit.
func (f *Forwarder[Token]) RefuseUnsentCopy(now clock.Instant, id TransmissionID, refusal *problem.Error) {
	if a := f.pending.byID[id.Attempt]; a != nil && a.markAnswered(id.Number) {
		f.abandonAttempt(a, refusal)
		f.dispatchAppends(now)
	}
}
