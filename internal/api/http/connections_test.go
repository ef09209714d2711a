package httpapi

import (
	"context"
	"net"
	"net/http"
	"os"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

// failingListener returns each of errnos before it accepts connections.
type failingListener struct {
	net.Listener
	errnos []syscall.Errno
}

func (l *failingListener) Accept() (net.Conn, error) {
	if len(l.errnos) == 0 {
		return l.Listener.Accept()
	}
	err := &net.OpError{Op: "accept", Err: os.NewSyscallError("accept4", l.errnos[0])}
	l.errnos = l.errnos[1:]
	return nil, err
}

func TestServerContinuesAfterAcceptErrors(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	failing := &failingListener{listener, []syscall.Errno{syscall.EMFILE, syscall.ENOBUFS, syscall.ENOMEM, syscall.EPROTO, syscall.EHOSTUNREACH}}
	response := serveListener(t, failing, servicetest.NewLog().NewBackend()).sendRequest(http.MethodGet, "/healthz", "")
	if response.StatusCode != http.StatusOK {
		t.Errorf("the status is %d, expected 200", response.StatusCode)
	}
}

// slowCloseConn blocks in Close until closed has a receiver, as a TLS connection does until its peer reads.
type slowCloseConn struct {
	net.Conn
	closed chan struct{}
}

func (c slowCloseConn) Close() error {
	c.closed <- struct{}{}
	return nil
}

func TestClosingAnEvictedConnectionDoesNotBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn := slowCloseConn{closed: make(chan struct{})}
		closeRequestConn(context.WithValue(t.Context(), connKey{}, conn))
		<-conn.closed
	})
}
