package forward

import (
	"github.com/quorlog/quorlog/internal/base/clock"
)

// IsRefusing reports whether every new operation is refused at once, because the Forwarder is
// closed or has had no route for NoQuorumTimeout.
func (f *Forwarder[Token]) IsRefusing(now clock.Instant) bool {
	return f.isClosed || !f.route.exists() && now >= f.refusalStart
}
