package logstate

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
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

func TestWriteWithAClientTicketTakesEffectOnceAndNeverAfterALaterOne(t *testing.T) {
	client, _ := startReplica(t, &testLog{}, t.TempDir(), nil)
	ctx, write := t.Context(), service.StateWrite{Key: WriterPrefix + "billing"}
	used, usedErr := client.IssueTicket(ctx)
	abandoned, abandonedErr := client.IssueTicket(ctx)
	version, err := client.WriteWithTicket(ctx, write, used)
	if err = errors.Join(usedErr, abandonedErr, err); err != nil {
		t.Fatal(err)
	}
	if repeated, err := client.WriteWithTicket(ctx, write, used); err != nil || repeated != version {
		t.Errorf("the repetition wrote version %d with the error %v, expected version %d", repeated, err, version)
	}
	if _, err := client.WriteWithTicket(ctx, write, abandoned); !errors.Is(err, problem.StaleTicket) {
		t.Errorf("the abandoned write has the error %v, expected a stale ticket", err)
	}
}
