package transport

import (
	"errors"
	"net"
	"time"
)

// AcceptConn is listener.Accept that fails only once listener is closed. Every other error is
// transient: a lack of descriptors or memory, or a network error of one pending connection.
func AcceptConn(listener net.Listener) (net.Conn, error) {
	for ; ; time.Sleep(acceptRetryDelay) {
		if conn, err := listener.Accept(); err == nil || errors.Is(err, net.ErrClosed) {
			return conn, err
		}
	}
}
