package logstate

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
)

func TestContentionIsNoLossOfTheQuorum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, _ := startReplica(t, &testLog{}, t.TempDir(), nil)
		err := client.RunWithTicket(t.Context(), func(context.Context, event.IdempotencyToken) error {
			time.Sleep(700 * time.Millisecond)
			return problem.StaleTicket
		})
		if !errors.Is(err, problem.Overloaded) {
			t.Fatalf("the write returned %v, expected overloaded", err)
		}
	})
}
