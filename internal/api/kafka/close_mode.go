package kafkaapi

import "net"

// closeMode selects whether a connection ends with a reset. franz-go retries after a reset, but takes
// an orderly close before its first response for a wrong TLS or SASL setting, and fails its records.
// A connection therefore resets from the start, so that it also does if the process is killed.
type closeMode struct {
	// socket is nil for a connection that is not TCP.
	socket *net.TCPConn
}

func enableReset(conn net.Conn) closeMode {
	switch conn := conn.(type) {
	case *net.TCPConn:
		_ = conn.SetLinger(0) // Fails only on a closed socket.
		return closeMode{conn}
	case interface{ NetConn() net.Conn }:
		return enableReset(conn.NetConn())
	}
	return closeMode{}
}

// prepareClose resets at once, before TLS can send its close alert, or else lets the next Close deliver the last responses.
func (m closeMode) prepareClose(isReset bool) {
	switch {
	case m.socket == nil:
	case isReset:
		m.socket.Close()
	default:
		_ = m.socket.SetLinger(-1) // Fails only on a closed socket.
	}
}
