package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/server/voter/logclock"
)

// All hosts are paused, as on one machine that is frozen. The leader resumes first, and gets an append before any new reading.
func TestLeaderStampsCorrectlyAfterAPause(t *testing.T) {
	for _, pause := range []time.Duration{2500 * time.Millisecond, 10 * time.Second, time.Hour} {
		t.Run(fmt.Sprint(pause), func(t *testing.T) {
			runScript(t, func(s *script) {
				s.e.kill()
				for _, current := range s.hosts {
					current.pause()
				}
				s.runFor(pause)
				startTime, firstIndex := s.getCorrectWallTime(), len(s.checker.log)
				s.a.resume()
				s.a.executeAction(func() { s.proposeAppend(s.a, "after-the-pause") })
				s.runFor(settleDelay)
				for _, current := range s.hosts {
					current.resume()
				}
				s.waitUntil("the append commits", func() bool { return s.checker.getCommit().EndOffset == 2 })
				for _, batch := range s.checker.log[firstIndex:] {
					isCorrect := batch.LogPosition().Timestamp >= startTime-event.Timestamp(logclock.Tolerance)
					s.expectTrue(isCorrect || batch.EndOffset() < 2, "the append's timestamp is within the tolerance")
				}
			})
		})
	}
}
