package nativeapi

import (
	"context"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/service/chain"
	"github.com/quorlog/quorlog/internal/net/clientproto"
)

var errDraining = problem.Errorf(problem.NoQuorum, "this member is shutting down; retry through another member")

// appendCall is one unanswered append. It is pooled with its bound method and the memory of its reply.
type appendCall struct {
	connection  *connection
	id          clientproto.CorrelationID
	boundFinish service.AppendCallback
	replyBuffer [clientproto.MaxReceiptBytes]byte
}

var appendCalls sync.Pool

func newAppendCall(c *connection, id clientproto.CorrelationID) *appendCall {
	call, isPooled := appendCalls.Get().(*appendCall)
	if !isPooled {
		call = new(appendCall)
		call.boundFinish = call.finishAppend
	}
	call.connection, call.id = c, id
	return call
}

func (c *connection) startAppend(id clientproto.CorrelationID, request event.Append, link chain.Position, deadline time.Time) {
	// Drain sets isDraining and then takes the mutex, so it sees every append that is accepted here.
	c.mutex.Lock()
	if c.server.isDraining.Load() {
		c.mutex.Unlock()
		c.sendError(id, errDraining, problem.NoQuorum)
		return
	}
	c.hasAppended = true
	c.pendingAppendCount++
	c.mutex.Unlock()
	request.ConnectionID = c.id
	c.omitTrimmedPredecessor(&request, link)
	chain.DetachIfDependent(&request, link)
	chain.Append(c.server.backend.Appender, request, link, deadline, newAppendCall(c, id).boundFinish)
}

func (a *appendCall) finishAppend(receipt event.Receipt, err error) {
	c := a.connection
	if err != nil {
		c.conn.CopyNextFrames()
		c.queueReply(&clientproto.Reply{Kind: clientproto.KindProblem, ID: a.id, Problem: problem.ConvertForUser(err, problem.OutcomeUnknown)})
	} else if c.conn.Queue(clientproto.KindReceipt, clientproto.AppendReceipt(a.replyBuffer[:0], a.id, receipt)) != nil {
		c.conn.Close()
	}
	a.connection = nil
	appendCalls.Put(a)
	c.mutex.Lock()
	c.pendingAppendCount--
	hasPendingAppend := c.pendingAppendCount > 0
	if !hasPendingAppend && c.answered != nil {
		close(c.answered)
		c.answered = nil
	}
	c.mutex.Unlock()
	c.flushReplies(hasPendingAppend)
}

// waitUntilAnswered waits until the kernel has the reply to every accepted append.
func (c *connection) waitUntilAnswered(ctx context.Context) {
	c.mutex.Lock()
	if c.pendingAppendCount > 0 && c.answered == nil {
		c.answered = make(chan struct{})
	}
	answered, hasAppended := c.answered, c.hasAppended
	c.mutex.Unlock()
	if answered != nil {
		select {
		case <-answered:
		case <-c.conn.Context().Done():
		case <-ctx.Done():
		}
	}
	// The queue of a connection that only reads may never be empty, and holds no receipt.
	if hasAppended {
		_ = c.conn.WaitForQueue(ctx, 0) // After an error nothing more can be delivered.
	}
}
