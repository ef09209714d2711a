package transport

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/service"
)

const handshakeTimeout = 10 * time.Second

// Handler serves one accepted connection, which is closed when it returns.
type Handler func(conn *Conn)

// Handlers maps each channel that a member serves to its handler.
type Handlers map[Channel]Handler

// Serve takes over a *net.TCPListener, and accepts connections until ctx ends. It then
// closes the port and all connections, and waits for their handlers.
func Serve(ctx context.Context, tcpListener net.Listener, identity *Identity, handlers Handlers) {
	listener, err := newRawListener(tcpListener.(*net.TCPListener))
	if err != nil {
		return
	}
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// Accept can fail before Close has released the port, so Serve waits for Close too.
	goroutines.Go(func() {
		<-ctx.Done()
		_ = listener.file.Close()
	})
	admission := newAdmission(identity)
	handlers = addStripeHandlers(handlers)
	// A connection in the listen queue costs no CPU time. Only a gateway may leave clients there, because the members behind them wait too.
	isQueuedInKernel := identity.getRole() == service.RoleGateway
	for {
		socket, err := listener.acceptSocket()
		if err != nil {
			return
		}
		if isQueuedInKernel && socket.closeIfStale() {
			continue
		}
		accepted := reserveDescriptor(socket)
		goroutines.Go(func() { accepted.serveConn(ctx, admission, handlers) })
		if isQueuedInKernel {
			admission.gates[RoleClient].waitForShortQueue()
		}
	}
}

// acceptedSocket counts as a client's connection until its handshake names another channel.
type acceptedSocket struct {
	socket     tcpSocket
	descriptor budget.Reservation
	// mayServeClient is false if the socket was accepted only because it may be a member's.
	mayServeClient bool
}

func reserveDescriptor(socket tcpSocket) *acceptedSocket {
	accepted := &acceptedSocket{socket: socket, descriptor: budget.ClientDescriptors.NewReservation(nil)}
	if accepted.mayServeClient = accepted.descriptor.Resize(1); !accepted.mayServeClient {
		accepted.descriptor = budget.HandshakeDescriptors.NewReservation(func() { socket.Close() })
		accepted.descriptor.Resize(1)
	}
	return accepted
}

func (a *acceptedSocket) serveConn(ctx context.Context, admission *admission, handlers Handlers) {
	defer a.descriptor.Release()
	conn, err := newConn(a.socket)
	if err != nil {
		return
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, conn.Close)()
	if !a.runHandshake(conn, admission) {
		return
	}
	if conn.grant != nil {
		defer context.AfterFunc(conn.grant.Context(), conn.Abort)()
	}
	if handler := handlers[conn.peer.Channel]; handler != nil {
		handler(conn)
	}
}

func (a *acceptedSocket) runHandshake(conn *Conn, admission *admission) (isAdmitted bool) {
	conn.SetReceiveDeadline(time.Now().Add(handshakeTimeout))
	handshakeError := admission.admitPeer(conn)
	conn.SetReceiveDeadline(time.Time{})
	if handshakeError != nil && conn.rejectHTTPRequest(handshakeError) {
		return false
	}
	if rejection := findRejection(handshakeError); rejection != nil {
		conn.sendRejection(rejection)
		return false
	}
	if conn.peer.Channel != ChannelClient && conn.peer.Role != RoleClient {
		a.descriptor.Release()
	} else if !a.mayServeClient {
		return false
	}
	// A mismatched peer also gets the reply, from which it reports the version or cluster mismatch.
	return conn.sendHello(admission.identity, conn.peer.Channel, "") == nil && handshakeError == nil
}
