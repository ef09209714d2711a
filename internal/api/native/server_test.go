package nativeapi

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/service/chain"
	"github.com/quorlog/quorlog/internal/net/clientproto"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

func startServer(t *testing.T, backend service.Backend) (*Server, string) {
	return startServerAs(t, backend, new(transport.Identity))
}

func startServerAs(t *testing.T, backend service.Backend, identity *transport.Identity) (*Server, string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := NewServer(backend, slog.New(slog.DiscardHandler))
	var serving sync.WaitGroup
	serving.Go(func() {
		transport.Serve(t.Context(), listener, identity, transport.Handlers{transport.ChannelClient: server.ServeConn})
	})
	t.Cleanup(serving.Wait)
	return server, listener.Addr().String()
}

type testConn struct {
	*transport.Conn
	t *testing.T
}

func dialServer(t *testing.T, address string) testConn {
	return dialServerAs(t, address, new(transport.Identity))
}

func dialServerAs(t *testing.T, address string, identity *transport.Identity) testConn {
	conn, err := transport.Dialer{Identity: identity}.Dial(t.Context(), address, transport.ChannelClient)
	if err != nil {
		t.Fatal(err)
	}
	conn.SetReceiveDeadline(time.Now().Add(time.Minute))
	t.Cleanup(conn.Close)
	return testConn{conn, t}
}

func (c testConn) sendRequest(request clientproto.Request) {
	if err := c.Send(request.Kind, request.Encode(nil)); err != nil {
		c.t.Fatal(err)
	}
}

func (c testConn) sendAppend(id clientproto.CorrelationID) {
	c.sendRequest(clientproto.Request{Kind: clientproto.KindAppend, ID: id, Append: servicetest.NewAppend(c.t, "a", nil)})
}

func (c testConn) expectReply(id clientproto.CorrelationID, expected error) clientproto.Reply {
	c.t.Helper()
	frame, err := c.Receive()
	if err != nil {
		c.t.Fatal(err)
	}
	reply, err := clientproto.DecodeReply(frame)
	if err != nil || reply.ID != id || !errors.Is(reply.Err(), expected) {
		c.t.Fatalf("reply %d has problem %v, expected reply %d with %v; decoding error %v", reply.ID, reply.Err(), id, expected, err)
	}
	return reply
}

// newDeferringBackend returns a backend whose appends the test answers.
func newDeferringBackend() (service.Backend, <-chan service.AppendCallback) {
	callbacks := make(chan service.AppendCallback, 8)
	backend := servicetest.NewLog().NewBackend()
	backend.Appender = servicetest.AppenderFunc(func(_ event.Append, _ time.Time, callback service.AppendCallback) { callbacks <- callback })
	return backend, callbacks
}

func TestPipelinedAppendsAreAnsweredInAnyOrder(t *testing.T) {
	backend, callbacks := newDeferringBackend()
	_, address := startServer(t, backend)
	conn := dialServer(t, address)
	conn.sendRequest(clientproto.Request{Kind: clientproto.KindRead, ID: 9, Read: service.ReadRequest{Limit: 1, Wait: time.Minute}})
	conn.sendAppend(1)
	conn.sendAppend(2)
	first, second := <-callbacks, <-callbacks
	second(event.Receipt{Offset: 7, Count: 1}, nil)
	if reply := conn.expectReply(2, nil); reply.Receipt.Offset != 7 {
		t.Fatalf("receipt is %+v, expected offset 7", reply.Receipt)
	}
	first(event.Receipt{}, errors.New("an error without a code"))
	conn.expectReply(1, problem.OutcomeUnknown)
}

func TestMalformedRequestsLeaveTheConnectionUsable(t *testing.T) {
	log := servicetest.NewLog()
	_, address := startServer(t, log.NewBackend())
	conn := dialServer(t, address)
	conn.sendRequest(clientproto.Request{Kind: 200, ID: 1})
	conn.expectReply(1, problem.InvalidRequest)
	conn.sendRequest(clientproto.Request{Kind: clientproto.KindAppend, ID: 2, Append: event.Append{RequestID: "b", EventCount: 1, Payload: []byte("\x00\x05abc")}})
	conn.expectReply(2, problem.InvalidRequest)
	conn.sendRequest(clientproto.Request{Kind: clientproto.KindAppend, ID: 3, Append: event.Append{RequestID: "b", EventCount: 1, Payload: make([]byte, 5<<20)}})
	conn.expectReply(3, problem.TooLarge)
	conn.sendAppend(4)
	if reply := conn.expectReply(4, nil); reply.Receipt.Offset != 0 {
		t.Fatalf("the log holds %q, expected only the valid append", log.ListRequestIDs())
	}
}

func TestHalfClosedClientGetsItsReceipt(t *testing.T) {
	backend, callbacks := newDeferringBackend()
	_, address := startServer(t, backend)
	conn := dialServer(t, address)
	conn.sendAppend(1)
	if err := conn.SyscallConn().Control(func(descriptor uintptr) { _ = syscall.Shutdown(int(descriptor), syscall.SHUT_WR) }); err != nil {
		t.Fatal(err)
	}
	callback := <-callbacks
	time.AfterFunc(50*time.Millisecond, func() { callback(event.Receipt{Count: 1}, nil) })
	conn.expectReply(1, nil)
}

func TestDrainWaitsForAcceptedAppendsAndRefusesNewOnes(t *testing.T) {
	backend, callbacks := newDeferringBackend()
	server, address := startServer(t, backend)
	conn := dialServer(t, address)
	conn.sendAppend(1)
	callback := <-callbacks
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	if server.Drain(ctx); ctx.Err() == nil {
		t.Fatal("Drain returned with an append pending")
	}
	conn.sendAppend(2)
	conn.expectReply(2, problem.NoQuorum)
	go callback(event.Receipt{Count: 1}, nil)
	server.Drain(t.Context())
	conn.expectReply(1, nil)
}

// endlessReader delivers the same page without end.
type endlessReader struct {
	service.Reader
	pageCount atomic.Int64
	ended     chan struct{}
}

func (r *endlessReader) OpenTail(ctx context.Context, _ event.Offset) service.Tail {
	page, err := r.Read(ctx, service.ReadRequest{Limit: 1})
	return endlessTail{ended: r.ended, TailFunc: func() (service.Page, error) {
		r.pageCount.Add(1)
		return page, err
	}}
}

type endlessTail struct {
	servicetest.TailFunc
	ended chan struct{}
}

func (t endlessTail) Close() { close(t.ended) }

func TestClientThatNeverReadsStallsOnlyItsOwnTail(t *testing.T) {
	backend := servicetest.FillLog(t, 1, 1, event.MaxEventBytes).NewBackend()
	reader := &endlessReader{Reader: backend.Reader, ended: make(chan struct{})}
	backend.Reader = reader
	_, address := startServer(t, backend)
	stalled := dialServer(t, address)
	stalled.sendRequest(clientproto.Request{Kind: clientproto.KindTail, ID: 1})
	for deadline := time.Now().Add(time.Minute); reader.pageCount.Load() == 0; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the tail has not started after a minute")
		}
	}
	time.Sleep(300 * time.Millisecond) // The client stalls for at least this long.
	other := dialServer(t, address)
	other.sendAppend(1)
	other.expectReply(1, nil)
	// Socket buffers account for most of these pages.
	if pageCount := reader.pageCount.Load(); pageCount > 24 {
		t.Fatalf("the server took %d pages of 1 MiB for a client that reads none", pageCount)
	}
	stalled.Close()
	<-reader.ended
}

func TestPagesLargerThanAFrameAreSplit(t *testing.T) {
	log := servicetest.FillLog(t, 4, 3, event.MaxEventBytes)
	log.PageBytes = 64 << 20
	_, address := startServer(t, log.NewBackend())
	conn := dialServer(t, address)
	conn.sendRequest(clientproto.Request{Kind: clientproto.KindRead, ID: 1, Read: service.ReadRequest{From: 1, Limit: 100}})
	conn.sendRequest(clientproto.Request{Kind: clientproto.KindTail, ID: 2, Read: service.ReadRequest{From: 1}})
	for _, expected := range []struct {
		id               clientproto.CorrelationID
		from, nextOffset event.Offset
	}{{1, 1, 6}, {2, 1, 6}, {2, 6, 12}, {2, 12, 12}} {
		if page := conn.expectReply(expected.id, nil).Page; page.From != expected.from || page.NextOffset != expected.nextOffset {
			t.Fatalf("the page covers [%d, %d), expected %+v", page.From, page.NextOffset, expected)
		}
	}
}

type bulkAppender struct {
	service.Appender
	groupSizes chan int
}

func (a bulkAppender) AppendAll(requests []chain.Request) {
	a.groupSizes <- len(requests)
	for _, request := range requests {
		request.Callback(event.Receipt{Count: 1}, nil)
	}
}

func TestAppendsOfOneReadAreSubmittedTogetherAndBeforeOtherRequests(t *testing.T) {
	backend, appender := servicetest.NewLog().NewBackend(), bulkAppender{groupSizes: make(chan int, 3)}
	backend.Appender = appender
	_, address := startServer(t, backend)
	conn := dialServer(t, address)
	valid := clientproto.Request{Kind: clientproto.KindAppend, Append: servicetest.NewAppend(t, "a", nil)}
	invalid, ping := clientproto.Request{Kind: clientproto.KindAppend}, clientproto.Request{Kind: clientproto.KindPing}
	requests := []clientproto.Request{valid, valid, valid, ping, valid, valid, invalid, valid}
	for id, request := range requests {
		request.ID = clientproto.CorrelationID(id)
		if err := conn.Queue(request.Kind, request.Encode(nil)); err != nil {
			t.Fatal(err)
		}
	}
	conn.Flush()
	for id, request := range requests {
		var expected error
		if request.Kind == clientproto.KindAppend && request.Append.RequestID == "" {
			expected = problem.InvalidRequest
		}
		conn.expectReply(clientproto.CorrelationID(id), expected)
	}
	for _, expected := range []int{3, 2, 1} {
		if size := <-appender.groupSizes; size != expected {
			t.Fatalf("a group has %d appends, expected %d", size, expected)
		}
	}
}
