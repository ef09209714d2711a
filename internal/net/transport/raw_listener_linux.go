package transport

import (
	"errors"
	"net"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quorlog/quorlog/internal/net/rawsocket"
)

// rawListener accepts connections without waking the runtime's monitor thread; see package rawsocket.
type rawListener struct{ file *os.File }

// newRawListener closes listener, whose port stays open. Package net cannot wait for a listener without accepting.
// It fails only if listener is closed already, and waits during a lack of descriptors.
func newRawListener(listener *net.TCPListener) (rawListener, error) {
	defer listener.Close()
	for ; ; time.Sleep(acceptRetryDelay) {
		if file, err := listener.File(); err == nil || errors.Is(err, net.ErrClosed) {
			return rawListener{file}, err
		}
	}
}

// acceptSocket is like AcceptConn.
func (l rawListener) acceptSocket() (*fileSocket, error) {
	raw, err := l.file.SyscallConn()
	for ; err == nil; time.Sleep(acceptRetryDelay) {
		var descriptor int
		var errno syscall.Errno
		err = raw.Read(func(listener uintptr) bool {
			descriptor, errno = rawsocket.AcceptStream(listener)
			return errno != syscall.EAGAIN
		})
		if err == nil && errno == 0 {
			// Both calls are raw. They fail only after a reset, which the first read reports.
			local, _ := syscall.Getsockname(descriptor)
			remote, _ := syscall.Getpeername(descriptor)
			return &fileSocket{os.NewFile(uintptr(descriptor), "socket"), convertAddress(local), convertAddress(remote)}, nil
		}
	}
	return nil, err
}

func convertAddress(address syscall.Sockaddr) *net.TCPAddr {
	switch address := address.(type) {
	case *syscall.SockaddrInet4:
		return &net.TCPAddr{IP: address.Addr[:], Port: address.Port}
	case *syscall.SockaddrInet6:
		return &net.TCPAddr{IP: address.Addr[:], Port: address.Port}
	}
	return new(net.TCPAddr)
}

// fileSocket is the tcpSocket of a rawListener.
type fileSocket struct {
	*os.File
	local, remote *net.TCPAddr
}

func (s *fileSocket) LocalAddr() net.Addr  { return s.local }
func (s *fileSocket) RemoteAddr() net.Addr { return s.remote }

// busyRecord is a TLS record with the fatal internalErrorAlert.
var busyRecord = []byte{21, 3, 3, 0, 2, 2, byte(internalErrorAlert)}

// closeIfStale closes a socket whose peer has left, and refuses one that has waited over maxListenQueueWait with ErrServerBusy.
func (s *fileSocket) closeIfStale() (isStale bool) {
	if raw, err := s.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			if isStale = rawsocket.HasPeerClosed(descriptor); !isStale && rawsocket.GetReceiveIdleTime(descriptor) > maxListenQueueWait {
				// With an unread ClientHello, Close would reset the connection, and some kernels then discard the alert.
				var clientHello [2048]byte
				_, _ = rawsocket.ReadStream(descriptor, clientHello[:])
				_, _ = rawsocket.WriteChunk(descriptor, busyRecord)
				isStale = true
			}
		})
	}
	if isStale {
		_ = s.Close()
	}
	return isStale
}

func (s *fileSocket) SetLinger(seconds int) error {
	raw, err := s.SyscallConn()
	if err != nil {
		return err
	}
	return raw.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptLinger(int(descriptor), unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1, Linger: int32(seconds)})
	})
}
