package transport

import (
	"cmp"
	"errors"
	"net"
	"syscall"

	"github.com/quorlog/quorlog/internal/net/rawsocket"
)

// handshakeSocket carries the accepting side of a TLS handshake. Unlike the net.Conn that it
// wraps, it does not wake the runtime's monitor thread; see package rawsocket.
type handshakeSocket struct {
	net.Conn
	owner *Conn
}

func (s handshakeSocket) Read(target []byte) (count int, err error) {
	waitError := s.owner.raw.Read(func(descriptor uintptr) bool {
		count, err = rawsocket.ReadStream(descriptor, target)
		return !errors.Is(err, syscall.EAGAIN)
	})
	return count, cmp.Or(waitError, err)
}

func (s handshakeSocket) Write(data []byte) (writtenBytes int, err error) {
	for writtenBytes < len(data) && err == nil {
		var count int
		count, err = s.owner.writeSocket([][]byte{data[writtenBytes:]}, true)
		writtenBytes += count
	}
	return writtenBytes, err
}
