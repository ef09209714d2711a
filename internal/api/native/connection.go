package nativeapi

import (
	"context"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/service/chain"
	"github.com/quorlog/quorlog/internal/net/clientproto"
	"github.com/quorlog/quorlog/internal/net/transport"
)

// connection is the state of one client. While it is idle, only its receiving goroutine exists.
type connection struct {
	server *Server
	conn   *transport.Conn
	id     uint32
	// queries is nil until the first query. Only the receiving goroutine uses the field.
	queries *queryRunner
	// collected is nil unless appends await submitAppends. Only the receiving goroutine uses it.
	collected *appendGroup
	// chainGaps is nil until an append of a chain is refused here. Only the receiving goroutine uses it.
	chainGaps *chain.Table[*chain.Gap]
	// These four belong to the receiving goroutine. bufferedFrameCount counts the consecutive frames
	// that had another behind them.
	delayMeter         queueDelayMeter
	bufferedFrameCount int
	hasQueuedRefusal   bool
	idBuffer           [binary.MaxVarintLen64]byte
	// hasBufferedRequest is true while another request is already received, so more replies are due.
	hasBufferedRequest atomic.Bool
	// isFlushScheduled is true while the connection is in the queue of the server's flusher, which owns nextToFlush.
	isFlushScheduled atomic.Bool
	nextToFlush      *connection
	// watchesDrain is true once the client has asked for clientproto.KindDraining.
	watchesDrain atomic.Bool

	mutex              sync.Mutex
	hasAppended        bool
	pendingAppendCount int
	// answered, unless nil, is closed when pendingAppendCount reaches 0.
	answered chan struct{}
}

func (c *connection) serveRequests() error {
	c.conn.SetReadSlots(c.server.readSlots)
	c.conn.RecycleReads()
	defer func() {
		c.submitAppends()
		c.conn.ReleaseReadSlot()
		if c.queries != nil {
			c.queries.stop()
		}
	}()
	for {
		// A client that does not read its replies gets no further request served.
		if c.conn.QueuedBytes() > budget.UnreservedBytes {
			c.submitAppends()
			c.conn.ReleaseReadSlot()
			if err := c.conn.WaitForQueue(context.Background(), budget.UnreservedBytes); err != nil {
				return err
			}
		}
		frame, err := c.conn.Receive()
		if err != nil {
			return err
		}
		c.serveFrame(frame)
	}
}

// serveFrame keeps its variables out of the stack frames of an idle connection. The garbage collector
// halves a stack of 8 KiB only if those take less than about 1,200 bytes.
//
//go:noinline
func (c *connection) serveFrame(frame transport.Frame) {
	// Other requests may wait for memory, for the client or for earlier queries.
	if frame.Kind != clientproto.KindAppend && frame.Kind != clientproto.KindPing || c.conn.Grant().MayBlock() {
		c.conn.ReleaseReadSlot()
	}
	hasBufferedRequest := c.conn.HasBufferedFrame()
	c.hasBufferedRequest.Store(hasBufferedRequest)
	switch {
	case c.refuseIfStale(frame):
	case frame.Kind == clientproto.KindAppend:
		c.collectAppend(frame)
	default:
		c.submitAppends()
		c.conn.RetainFrame(&frame) // A query may outlast the next read.
		c.handleFrame(frame)
	}
	if !hasBufferedRequest {
		c.submitAppends()
	}
}

func (c *connection) handleFrame(frame transport.Frame) {
	// The timeout includes authorization, which takes up to auth.StartupTimeout in a new process.
	arrivalTime := time.Now()
	request, err := clientproto.DecodeRequest(frame)
	if err == nil {
		err = c.authorizeRequest(&request)
	}
	if err != nil {
		c.sendError(request.ID, err, problem.InvalidRequest)
		return
	}
	backend := &c.server.backend
	switch request.Kind {
	case clientproto.KindRead, clientproto.KindTail, clientproto.KindFind, clientproto.KindElections, clientproto.KindTransfer, clientproto.KindAttest,
		clientproto.KindClusterCommand, clientproto.KindTrim, clientproto.KindAssignVoter, clientproto.KindCreateTopic, clientproto.KindGetTopic, clientproto.KindListTopics,
		clientproto.KindStartWriter, clientproto.KindDeleteWriter, clientproto.KindListWriters,
		clientproto.KindListSettings, clientproto.KindSetSetting,
		clientproto.KindTicket, clientproto.KindGetCursor, clientproto.KindListCursors, clientproto.KindWriteCursor:
		if c.queries == nil {
			c.queries = newQueryRunner(c)
		}
		request.Timeout -= time.Since(arrivalTime)
		c.queries.startQuery(request)
	case clientproto.KindStatus:
		status := backend.GetStatus()
		status.AllowsUnpinnedReads = backend.HistoryGuard.AllowsUnpinnedReads
		c.sendEncodedDocument(request.ID, func(memory *budget.Reservation) ([]byte, error) { return backend.EncodeStatus(memory, status) })
	case clientproto.KindMembers:
		c.sendDocument(request.ID, backend.ListMembers())
	case clientproto.KindElectionEvents:
		c.sendDocument(request.ID, backend.ListElectionEvents())
	case clientproto.KindDiscover:
		if request.Discovery != nil {
			c.watchesDrain.Store(true)
			c.sendDrainNotice()
		}
		discovery := c.server.discovery.getSample(backend.Inspector, request.Discovery)
		if backend.ListSharedKafkaKeys != nil {
			discovery.SharedKafkaKeys = backend.ListSharedKafkaKeys()
		}
		c.sendDocument(request.ID, discovery)
	case clientproto.KindCheckKafkaConsumer:
		c.sendDocument(request.ID, backend.IsKafkaConsumerMissing != nil && backend.IsKafkaConsumerMissing(request.RoutingKey))
	case clientproto.KindPing:
		c.answerPing(request.ID)
	}
}

// answerPing reports a slow path to the leader, which a client cannot otherwise distinguish from a slow leader.
func (c *connection) answerPing(id clientproto.CorrelationID) {
	if getHealth := c.server.backend.GetGatewayHealth; getHealth != nil {
		if evidence := getHealth().SlowEvidence; evidence != "" {
			c.sendError(id, problem.Errorf(problem.Lagging, "%s: %s; use another gateway", service.SlowGatewayWarning, evidence), problem.Lagging)
			return
		}
	}
	c.sendReply(&clientproto.Reply{Kind: clientproto.KindDone, ID: id})
}
