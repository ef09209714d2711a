package client

import (
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/base/backoff"
	"github.com/quorlog/quorlog/internal/net/transport"
)

// busyBackoff spaces all of a client's dials while servers refuse handshakes for lack of time. A refusal costs a server
// a third of a handshake, so clients that dialed on at once would leave it no time for any; see journal/decisions/mass-reconnects.md.
type busyBackoff struct {
	mutex sync.Mutex
	// delay is 0 unless a server has been busy since the last connection opened.
	delay   time.Duration
	endTime time.Time
}

// recordResult takes the result of a connection attempt.
func (b *busyBackoff) recordResult(err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if err == nil {
		b.delay, b.endTime = 0, time.Time{}
	} else if errors.Is(err, transport.ErrServerBusy) {
		b.delay = busyDelays.GetDelay(b.delay)
		b.endTime = time.Now().Add(backoff.AddJitter(b.delay, rand.Float64()))
	}
}

// requestPermit returns nil if a dial may start now, and otherwise a channel that is closed once it may.
func (b *busyBackoff) requestPermit() <-chan struct{} {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	remaining := time.Until(b.endTime)
	if remaining <= 0 {
		return nil
	}
	permit := make(chan struct{})
	time.AfterFunc(remaining, func() { close(permit) })
	return permit
}

// getHedgeDelay returns the least delay of a hedge, which is 0 once the last refusal is long past.
func (b *busyBackoff) getHedgeDelay() time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if time.Since(b.endTime) > busyDelays.Max {
		return 0
	}
	return b.delay
}
