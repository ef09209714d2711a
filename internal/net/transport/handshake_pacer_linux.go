package transport

import (
	"sync"
	"time"
)

// handshakePacer spaces clients' handshakes while they compete with appends for too little CPU time.
// See journal/decisions/mass-reconnects.md.
type handshakePacer struct {
	// hasPendingAppends may be nil, which disables the pacing.
	hasPendingAppends func() bool

	mutex sync.Mutex
	// smoothedWait rises at once and falls gradually, because a handshake that directly follows another does not wait.
	smoothedWait time.Duration
	// lateCount counts the late handshakes since the last gap of lateBurstInterval between two. The last was at lateTime.
	lateCount int
	lateTime  time.Time
}

// getDelay returns how long a slot of the gate stays unused after a handshake that could have
// started cpuWait before now. cpuWait must exclude the queue at the gate, which the delays prolong.
func (p *handshakePacer) getDelay(now time.Time, cpuWait time.Duration) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.smoothedWait = max(cpuWait, p.smoothedWait+(cpuWait-p.smoothedWait)/cpuWaitSmoothing)
	if p.smoothedWait < lateHandshakeWait || p.hasPendingAppends == nil || !p.hasPendingAppends() {
		return 0
	}
	if now.Sub(p.lateTime) >= lateBurstInterval {
		p.lateCount = 0
	}
	if p.lateCount, p.lateTime = p.lateCount+1, now; p.lateCount <= lateBurstCount {
		return 0
	}
	return min(pacingFactor*p.smoothedWait, maxPacingDelay)
}
