package transport

import (
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
)

func TestOnlyLateHandshakesBeyondTheBudgetAreRefused(t *testing.T) {
	var shedder handshakeShedder
	now, lateAge := clock.Instant(time.Hour), maxHelloAge+time.Millisecond
	for range lateHelloBurst {
		requireError(t, shedder.checkHello(now, lateAge), nil)
	}
	requireError(t, shedder.checkHello(now, lateAge), errLateHello)
	requireError(t, shedder.checkHello(now, maxHelloAge), nil)
	now = now.Add(lateHelloInterval)
	requireError(t, shedder.checkHello(now, lateAge), nil)
	requireError(t, shedder.checkHello(now, lateAge), errLateHello)
}
