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
	"github.com/quorlog/quorlog/internal/net/transport"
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

// appendGroup is consecutive appends of one read. They share their authorization, their arrival time and the appender's locks.
type appendGroup struct {
	arrivalTime time.Time
	requests    []chain.Request
}

var appendGroups = sync.Pool{New: func() any { return new(appendGroup) }}

// collectAppend answers an invalid append, and leaves a valid one to submitAppends.
func (c *connection) collectAppend(frame transport.Frame) {
	memory := c.conn.RetainFrame(&frame)
	request, err := clientproto.DecodeRequest(frame)
	if err == nil && c.collected == nil {
		// The timeout includes authorization, which takes up to auth.StartupTimeout in a new process.
		arrivalTime := time.Now()
		if err = c.authorizeRequest(&request); err == nil {
			c.collected = appendGroups.Get().(*appendGroup)
			c.collected.arrivalTime = arrivalTime
		}
	}
	if err == nil {
		err = c.conn.Grant().AuthorizeAppend(&request.Append)
	}
	if err == nil {
		err = c.checkChainGap(request.ChainPosition)
	}
	if err != nil {
		c.recordChainGap(request.ChainPosition)
		c.submitAppends()
		c.sendError(request.ID, err, problem.InvalidRequest)
		return
	}
	request.Append.ConnectionID = c.id
	if chain.DetachIfDependent(&request.Append, request.ChainPosition) {
		memory.Release()
		memory = nil
	}
	group := c.collected
	group.requests = append(group.requests, chain.Request{
		Append: request.Append, Position: request.ChainPosition,
		Deadline: group.arrivalTime.Add(request.Timeout), Callback: newAppendCall(c, request.ID).boundFinish, Memory: memory,
	})
	if len(group.requests) == maxGroupedAppends {
		c.submitAppends()
	}
}

// submitAppends must precede every wait of the receiving goroutine.
func (c *connection) submitAppends() {
	group := c.collected
	if group == nil {
		return
	}
	// Drain sets isDraining and then takes the mutex, so it sees every append that is accepted here.
	c.mutex.Lock()
	isDraining := c.server.isDraining.Load()
	c.hasAppended = c.hasAppended || !isDraining
	c.pendingAppendCount += len(group.requests)
	c.mutex.Unlock()
	if isDraining {
		for i := range group.requests {
			group.requests[i].Callback(event.Receipt{}, errDraining)
		}
	} else {
		chain.AppendAll(c.server.backend.Appender, group.requests)
	}
	clear(group.requests)
	group.requests, c.collected = group.requests[:0], nil
	appendGroups.Put(group)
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
