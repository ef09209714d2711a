package notify

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestNotificationsCoalesceAndWaitsEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		signal, startTime := NewSignal(), time.Now()
		signal.Notify()
		signal.Notify()
		for _, expected := range []time.Duration{0, time.Second} {
			if WaitWithTimeout(ctx, signal, time.Second); time.Since(startTime) != expected {
				t.Fatalf("WaitWithTimeout returned after %s, expected %s", time.Since(startTime), expected)
			}
		}
		if !Sleep(ctx, time.Second) || Sleep(ctx, time.Hour) || Wait(ctx, signal) {
			t.Fatal("expected true before ctx ends and false afterwards")
		}
	})
}

func TestBroadcastWakesOnlyEarlierSubscribers(t *testing.T) {
	var broadcast Broadcast
	first, second := broadcast.Subscribe(), broadcast.Subscribe()
	broadcast.Notify()
	<-first
	<-second
	select {
	case <-broadcast.Subscribe():
		t.Fatal("a subscription after Notify is already closed")
	default:
	}
}
