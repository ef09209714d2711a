package transport

import (
	"errors"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/net/rawsocket"
)

const (
	// After a wait for the CPU of over maxHelloAge, the remaining steps
	// of a handshake could use up the dial timeout, and delay the appends of open connections until those are redialed too.
	maxHelloAge = 300 * time.Millisecond
	// Late handshakes pass at one in each lateHelloInterval, and in a burst of lateHelloBurst, as after a pause.
	lateHelloInterval = 500 * time.Millisecond
	lateHelloBurst    = 4
)

var errLateHello = errors.New("the member's CPU is saturated, and the TLS handshake has waited too long")

// handshakeShedder refuses clients' handshakes before their key exchange while the process is behind.
type handshakeShedder struct {
	mutex sync.Mutex
	// refillEnd is when the whole burst is available again.
	refillEnd clock.Instant
}

func (s *handshakeShedder) checkHello(now clock.Instant, age time.Duration) error {
	if age <= maxHelloAge {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	refillEnd := max(s.refillEnd, now).Add(lateHelloInterval)
	if refillEnd.Sub(now) > lateHelloBurst*lateHelloInterval {
		return errLateHello
	}
	s.refillEnd = refillEnd
	return nil
}

// getReceiveIdleTime includes the wait in the listen queue and in the kernel's run queue.
func (c *Conn) getReceiveIdleTime() (idleTime time.Duration) {
	_ = c.raw.Control(func(descriptor uintptr) { idleTime = rawsocket.GetReceiveIdleTime(descriptor) })
	return idleTime
}
