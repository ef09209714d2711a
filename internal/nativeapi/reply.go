package nativeapi

import (
	"context"
	"encoding/json"

	"github.com/quorlog/quorlog/internal/budget"
	"github.com/quorlog/quorlog/internal/native"
	"github.com/quorlog/quorlog/internal/problem"
)

func (c *connection) sendReply(reply *native.Reply) {
	c.queueReply(reply)
	c.flushReplies(false)
}

// sendLargeReply is sendReply for a reply whose body has byteCount bytes. It returns
// budget.ErrMemoryExhausted if it sent nothing.
func (c *connection) sendLargeReply(ctx context.Context, reply *native.Reply, byteCount int) error {
	remainingBytes := budget.UnreservedBytes
	if byteCount >= budget.UnreservedBytes {
		memory := budget.ClientMemory.NewReservation(c.conn.Abort)
		defer memory.Release()
		if !memory.Resize(byteCount) {
			return budget.ErrMemoryExhausted
		}
		remainingBytes = 0 // The last unsent byte keeps the whole reply in memory.
	}
	c.sendReply(reply)
	return c.conn.WaitForQueue(ctx, remainingBytes)
}

func (c *connection) sendDocument(id native.CorrelationID, value any) {
	document, err := json.Marshal(value)
	if err != nil {
		c.server.logger.Error("cannot encode a reply", "error", err)
		c.conn.Close()
		return
	}
	if err := c.sendLargeReply(c.conn.Context(), &native.Reply{Kind: native.KindDocument, ID: id, Document: document}, len(document)); err != nil {
		c.sendError(id, err, problem.Overloaded)
	}
}

func (c *connection) sendError(id native.CorrelationID, err error, defaultCode problem.Code) {
	c.sendReply(&native.Reply{Kind: native.KindProblem, ID: id, Problem: problem.ConvertForUser(err, defaultCode)})
}

// queueReply closes the connection if it cannot queue reply, so that the client does not wait for it.
func (c *connection) queueReply(reply *native.Reply) {
	if reply.Queue(c.conn) != nil {
		c.conn.Close()
	}
}

// flushReplies writes a single reply at once, which saves a goroutine wake-up, and lets the
// replies of a burst share one write.
func (c *connection) flushReplies(hasPendingAppend bool) {
	if hasPendingAppend || c.hasBufferedRequest.Load() {
		c.conn.FlushAsync()
	} else {
		c.conn.Flush()
	}
}
