package uplink

import (
	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/write/block"
)

// readTurn makes a leader read the backlog of a pause oldest first, across its connections. The oldest
// append of the last connection would otherwise wait for the newest ones of all others.
type readTurn struct{ endSendTime clock.Instant }

// isEnded reports whether the other connections' goroutines should run before received is submitted.
func (t *readTurn) isEnded(now clock.Instant, received *block.Block) bool {
	if received.SendTime < t.endSendTime {
		return false
	}
	t.endSendTime = received.SendTime.Add(readTurnDuration)
	return received.GetTransitTime(now) > 2*readTurnDuration
}
