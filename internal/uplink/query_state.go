package uplink

import (
	"context"
	"time"

	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/forward"
	"github.com/quorlog/quorlog/internal/service"
)

// CallState implements logstate.Caller. It waits at most service.DefaultTimeout.
func (c *Client) CallState(ctx context.Context, request []byte) ([]byte, error) {
	deadline := time.Now().Add(service.DefaultTimeout)
	if contextDeadline, ok := ctx.Deadline(); ok && contextDeadline.Before(deadline) {
		deadline = contextDeadline
	}
	call := newQuery()
	c.submit(forward.Operation{Kind: forward.KindState, Append: event.Append{Payload: request}}, deadline, call)
	outcome, err := call.waitForOutcome(ctx)
	return []byte(outcome.Document), err
}
