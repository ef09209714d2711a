package transport

import (
	"errors"
	"net"
	"os"
	"syscall"
	"testing"
	"time"
)

// A member redials a silent leader at once only after a timeout. Any other error costs TCP's next SYN, a second later.
func TestConnectTimeoutSatisfiesIsTimeout(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	raw, err := listener.SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	// Linux drops SYN segments while the accept queue is full.
	controlError := raw.Control(func(descriptor uintptr) { err = syscall.Listen(int(descriptor), 0) })
	for err = errors.Join(err, controlError); err == nil; {
		var socket net.Conn
		if socket, err = (Dialer{ConnectTimeout: 20 * time.Millisecond}).connectAddress(t.Context(), listener.Addr().String()); err == nil {
			t.Cleanup(func() { _ = socket.Close() })
		}
	}
	if !os.IsTimeout(err) || !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("connectAddress returned %v, expected os.ErrDeadlineExceeded in a form that os.IsTimeout recognizes", err)
	}
}
