package transport

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"
)

const (
	handshakeTimeout = 10 * time.Second
	// acceptRetryDelay follows errors such as descriptor exhaustion, which closing connections cure.
	acceptRetryDelay = 20 * time.Millisecond
)

// Handler serves one accepted connection, which is closed when it returns.
type Handler func(conn *Conn)

// Handlers maps each channel that a member serves to its handler.
type Handlers map[Channel]Handler

// Serve accepts connections on a TCP listener until ctx ends or the listener is closed. It then
// closes the listener and all connections, and waits for their handlers.
func Serve(ctx context.Context, listener net.Listener, identity *Identity, handlers Handlers) {
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// Accept can fail before Close has released the port, so Serve waits for Close too.
	goroutines.Go(func() {
		<-ctx.Done()
		_ = listener.Close()
	})
	for {
		socket, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			time.Sleep(acceptRetryDelay)
			continue
		}
		goroutines.Go(func() { serveSocket(ctx, socket.(*net.TCPConn), identity, handlers) })
	}
}

func serveSocket(ctx context.Context, socket *net.TCPConn, identity *Identity, handlers Handlers) {
	conn, err := newConn(socket)
	if err != nil {
		return
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, conn.Close)()
	conn.SetReceiveDeadline(time.Now().Add(handshakeTimeout))
	handshakeError := conn.receiveHello(identity)
	conn.SetReceiveDeadline(time.Time{})
	// A rejected peer also gets the reply, from which it reports the version or cluster mismatch.
	if conn.sendHello(identity, conn.peer.Channel) != nil || handshakeError != nil {
		return
	}
	if handler := handlers[conn.peer.Channel]; handler != nil {
		handler(conn)
	}
}
