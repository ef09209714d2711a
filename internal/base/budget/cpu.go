package budget

import (
	"runtime"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
)

// GetThreadLimit returns GOMAXPROCS as it was before ScaleThreads. It is global because that setting is.
var GetThreadLimit = sync.OnceValue(func() int { return runtime.GOMAXPROCS(0) })

// CPUSaturation measures the scheduling delay of goroutines. The zero value is ready to use.
type CPUSaturation struct {
	// Slots, unless nil, is a semaphore that is held only for computation. Its queue counts as a scheduling delay.
	Slots chan struct{}

	mutex          sync.Mutex
	isProbing      bool
	slowProbeEnd   clock.Instant
	slowProbeCount int
}

// IsSaturated reports whether goroutines keep waiting for a CPU. It measures only while it is
// being called, so it returns false for the first 100 ms.
func (s *CPUSaturation) IsSaturated(now clock.Instant) bool {
	isSaturated, needsProbe := s.checkState(now)
	if needsProbe {
		// The timer is late by the wait in the kernel's run queue, and the yield adds that in Go's.
		time.AfterFunc(probeInterval, func() {
			runtime.Gosched()
			if s.Slots != nil {
				s.Slots <- struct{}{}
				<-s.Slots
			}
			s.finishProbe(now.Add(probeInterval), clock.Now())
		})
	}
	return isSaturated
}

// checkState must be followed by finishProbe if needsProbe is true.
func (s *CPUSaturation) checkState(now clock.Instant) (isSaturated, needsProbe bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	needsProbe, s.isProbing = !s.isProbing, true
	if needsProbe && now.Sub(s.slowProbeEnd) > recoveryInterval {
		s.slowProbeCount = 0
	}
	// One slow probe may only be a burst or a pause, which the queues are there to absorb.
	return s.slowProbeCount > 1, needsProbe
}

func (s *CPUSaturation) finishProbe(dueAt, now clock.Instant) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isProbing = false; now.Sub(dueAt) >= slowSchedulingDelay {
		s.slowProbeCount, s.slowProbeEnd = s.slowProbeCount+1, now
	}
}
