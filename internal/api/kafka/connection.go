package kafkaapi

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/internal/base/service"
)

// connection has two goroutines. The receiver decodes requests and starts appends, so that they are
// pipelined. The responder does all else, one request at a time, as Kafka's order requires.
type connection struct {
	*server
	// id makes all partitions of a producer one client for admission. Its top bit tells it from a native connection's.
	id         uint32
	socket     net.Conn
	closeMode  closeMode
	clientHost string
	memory     connectionMemory
	// splitWindow counts the bytes of the unanswered appends of split batches, and of producers without idempotence.
	splitWindow window
	// unansweredBytes counts those of all appends.
	unansweredBytes atomic.Int64
	// serving ends when the server does. Unlike the receiver's context, it outlasts the client's close.
	serving context.Context
	// queue leads from the receiver to the responder.
	queue         chan pendingResponse
	metadataDelay metadataDelay
	throttle      throttle

	// These fields belong to the receiver.
	reader *bufio.Reader
	// frame and decoder are reused for each request.
	frame        frameReader
	decoder      produceDecoder
	login        login
	runs         runTable
	producer     wrappedProducer
	repartitions repartitionDetector
	client       clientFingerprint
	// unacknowledgedClientID is nil unless the last Produce has acks=0.
	unacknowledgedClientID *string
	// isBetweenFrames means that the last read found no byte of a further request.
	isBetweenFrames bool
	// isHostRecorded means that Config.SharedKeys has clientHost.
	isHostRecorded bool
	// releaseHost, unless nil, removes it again when the receiver ends.
	releaseHost func()
	// lastArrivalTime is that of the previous request, or of the connection.
	lastArrivalTime time.Time

	// These fields belong to the responder.
	historyWarning sync.Once
	// next, unless empty, has left queue and follows the current request. coalescedFrames wait for its response.
	next            pendingResponse
	coalescedFrames []byte
	refusedCommit   refusedCommit
	fetcher         fetcher
	// streamCharge covers the streams of fetcher.
	streamCharge partitionCharge
	// handoverEnd is until when a Fetch is refused if this member is no longer the client's gateway.
	handoverEnd time.Time
	// pauseCheckTime and wasPaused are the time and the result of the last checkPause.
	pauseCheckTime time.Time
	wasPaused      bool
	// hasSeenReset means that a write has failed because the client had reset the connection.
	hasSeenReset bool
	// isRedirected makes the next request close the connection. sarama's ListTopics then fails, and kafka-python selects another broker.
	isRedirected bool
	// isSetUp is true from the first request that is neither version negotiation nor login.
	isSetUp bool
}

// respondFunc runs on the responder. It returns a nil response if the request gets none, and an
// error to close the connection. ctx ends when the receiver does.
type respondFunc func(ctx context.Context) (kmsg.Response, error)

type pendingResponse struct {
	request *request
	respond respondFunc
}

func (s *server) serveConnection(ctx context.Context, socket net.Conn) error {
	defer socket.Close()
	c := &connection{server: s, socket: socket, closeMode: enableReset(socket), reader: bufio.NewReader(socket), splitWindow: newWindow(splitWindowBytes)}
	c.id = 1<<31 | s.connectionCount.Add(1)
	c.lastArrivalTime = time.Now()
	c.serving, c.queue = ctx, make(chan pendingResponse, maxPipelinedRequests)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	abortAndCancel := func() {
		c.abort()
		cancel()
	}
	defer func() { c.closeMode.prepareClose(c.serving.Err() != nil && !c.isSetUp) }()
	c.clientHost, _, _ = net.SplitHostPort(socket.RemoteAddr().String())
	recordEviction := func() { c.recordClose(refusal{apiName: noAPIName, clientHost: c.clientHost, cause: errEvicted}) }
	c.login = login{authenticator: s.Backend.Authenticator, deadline: time.Now().Add(loginTimeout), closeConnection: c.abort}
	c.memory.ctx, c.memory.reservation = ctx, s.Backend.Resources.ClientMemory.NewReservation(func() {
		recordEviction()
		abortAndCancel()
	})
	c.memory.reservation.IsPinned, c.memory.headroomBytes = c.memory.isPinned, s.Backend.Resources.ClientMemory.Limit/headroomDivisor
	c.fetcher.initialize(s, func() {
		recordEviction()
		c.abort()
	})
	defer c.login.close()
	defer c.memory.reservation.Release()
	defer c.fetcher.releaseMemory()

	defer context.AfterFunc(ctx, func() {
		_ = socket.SetReadDeadline(time.Now()) // Both fail only on a closed socket.
		_ = socket.SetWriteDeadline(time.Now().Add(service.GetDrainLimits(ctx).Timeout))
	})()
	var receiveError, sendError error
	go func() {
		defer close(c.queue)
		defer cancel()
		receiveError = c.receiveRequests(ctx)
		if c.releaseHost != nil {
			c.releaseHost()
		}
	}()
	for pending := range c.iterateResponses {
		if sendError == nil {
			if sendError = c.sendResponse(ctx, pending); sendError == nil {
				sendError = c.pollDelayedFrames(ctx)
			}
			if sendError != nil {
				abortAndCancel()
			}
		}
	}
	c.recordSuspectedLoss(sendError, receiveError)
	return errors.Join(sendError, receiveError)
}

// iterateResponses yields the elements of queue.
func (c *connection) iterateResponses(yield func(pendingResponse) bool) {
	for {
		current := c.next
		if c.next = (pendingResponse{}); current.request == nil {
			current = <-c.queue
		}
		if current.request == nil || !yield(current) {
			return
		}
	}
}

// isNextResponseReady reports whether the next request is a Produce whose response follows without a wait.
func (c *connection) isNextResponseReady() bool {
	select {
	case c.next = <-c.queue:
	default:
	}
	if c.next.request == nil || len(c.next.request.awaitedBatches) == 0 {
		return false
	}
	return !slices.ContainsFunc(c.next.request.awaitedBatches, func(pending *pendingBatch) bool { return !pending.isStoredWhole() })
}

// abort never blocks, although closing a TLS connection can.
func (c *connection) abort() {
	c.closeMode.prepareClose(false)
	go c.socket.Close()
}

func (c *connection) receiveRequests(ctx context.Context) error {
	for {
		received, err := c.readRequest(ctx)
		if err == nil && received.produce != nil && received.produce.acks == 0 && received.produce.unreadBatches != nil {
			err = c.receiveParts(ctx, received)
		}
		if err == nil {
			err = c.submitRequest(ctx, received)
		}
		switch {
		case err == nil && c.login.failure == nil:
			continue
		case err == nil || isDisconnection(err):
		case received == nil:
			c.recordClose(refusal{apiName: noAPIName, clientHost: c.clientHost, cause: err})
		default:
			c.recordClose(refusal{apiName: received.key.Name(), clientHost: c.clientHost, clientID: received.clientID, cause: err})
		}
		return cmp.Or(err, c.login.failure)
	}
}

func (c *connection) submitRequest(ctx context.Context, received *request) error {
	respond, err := c.dispatchRequest(ctx, received)
	if err != nil {
		return err
	}
	c.queue <- pendingResponse{received, respond}
	return nil
}

func (c *connection) sendResponse(ctx context.Context, pending pendingResponse) error {
	defer c.memory.release(pending.request.reservedBytes)
	defer c.fetcher.pages.Release()
	key := pending.request.key
	response, err := kmsg.Response(nil), errStaleTopics
	if !c.isRedirected {
		c.isSetUp = c.isSetUp || key != kmsg.ApiVersions && key != kmsg.SASLHandshake && key != kmsg.SASLAuthenticate
		response, err = pending.respond(ctx)
	}
	if c.recordResult(pending.request, err); key == kmsg.Produce {
		c.metrics.ObserveProduce(time.Since(pending.request.arrivalTime))
	}
	if response == nil || pending.request.isBare && pending.request.firstErrorCode != 0 {
		return err
	}
	if err = c.writeResponse(ctx, pending.request, response); err != nil && !isDisconnection(err) {
		c.recordClose(refusal{apiName: key.Name(), clientHost: c.clientHost, clientID: pending.request.clientID, cause: err})
	}
	return err
}
