package rawtimer

import (
	"testing"
	"time"
)

func startTimer(t *testing.T) (*Timer, <-chan time.Time) {
	expiries := make(chan time.Time, 16)
	timer, err := New(func() { expiries <- time.Now() })
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(timer.Close)
	return timer, expiries
}

func TestResetReplacesALaterExpiry(t *testing.T) {
	timer, expiries := startTimer(t)
	for _, delay := range []time.Duration{-time.Second, 0, 20 * time.Millisecond} {
		timer.Reset(1<<63 - 1)
		startTime := time.Now()
		timer.Reset(delay)
		select {
		case expiry := <-expiries:
			if elapsed := expiry.Sub(startTime); elapsed < delay {
				t.Errorf("the callback ran after %v, expected at least %v", elapsed, delay)
			}
		case <-time.After(time.Minute):
			t.Fatalf("no callback for a delay of %v", delay)
		}
	}
}

func TestClosedTimerNeverExpires(t *testing.T) {
	timer, expiries := startTimer(t)
	timer.Close()
	timer.Reset(0)
	select {
	case <-expiries:
		t.Error("the callback ran after Close")
	case <-time.After(50 * time.Millisecond):
	}
}
