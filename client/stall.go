package client

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/service"
)

// stallDetector tells a gateway that stores nothing from an overloaded one. Both answer ErrOutcomeUnknown, but only the
// second also gives receipts. The first can keep its leader, for example if its path drops only large packets.
type stallDetector struct {
	// Both are a clock.Instant. waitStartAt counts only if it follows receiptAt.
	receiptAt, waitStartAt atomic.Int64
}

// observeResult takes the result of an append that was sent at sentAt, and reports whether it has waited
// for minStalledAttemptDuration without any receipt, or a series with unknown outcomes for minStalledSeriesDuration.
func (d *stallDetector) observeResult(now, sentAt clock.Instant, err error) (isStalled bool) {
	if err == nil {
		d.receiptAt.Store(int64(now))
	}
	if !errors.Is(err, ErrOutcomeUnknown) {
		return false
	}
	receiptAt := clock.Instant(d.receiptAt.Load())
	attemptStartAt := max(sentAt, receiptAt+1)
	if clock.Instant(d.waitStartAt.Load()) <= receiptAt {
		d.waitStartAt.Store(int64(attemptStartAt))
	}
	return now.Sub(attemptStartAt) >= minStalledAttemptDuration || now.Sub(clock.Instant(d.waitStartAt.Load())) >= minStalledSeriesDuration
}

// reportAppendResult is reportError for an append that was sent at sentAt. A stalled gateway is left for any server, even a voter.
func (p *sessionPool) reportAppendResult(used *session, sentAt clock.Instant, err error) {
	if used.role != service.RoleGateway || !used.stall.observeResult(clock.Now(), sentAt, err) {
		p.reportError(used, err)
		return
	}
	p.servers.recordStall(used.address)
	p.leaveServer(used, err)
}

func (s *serverSet) recordStall(address string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if known := s.findLocked(address); known != nil {
		known.stallTime = time.Now()
	}
}
