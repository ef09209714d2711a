package transport

import (
	"net"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func listSocketOptions(t *testing.T, socket syscall.Conn) (values [5]int) {
	raw, err := socket.SyscallConn()
	requireError(t, err, nil)
	requireError(t, raw.Control(func(descriptor uintptr) {
		for index, option := range [][2]int{
			{unix.IPPROTO_TCP, unix.TCP_NODELAY}, {unix.SOL_SOCKET, unix.SO_KEEPALIVE},
			{unix.IPPROTO_TCP, unix.TCP_KEEPIDLE}, {unix.IPPROTO_TCP, unix.TCP_KEEPINTVL}, {unix.IPPROTO_TCP, unix.TCP_KEEPCNT},
		} {
			values[index], err = unix.GetsockoptInt(int(descriptor), option[0], option[1])
			requireError(t, err, nil)
		}
	}), nil)
	return values
}

func TestAcceptedSocketHasTheOptionsAndAddressesOfPackageNet(t *testing.T) {
	tcpListener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	requireError(t, err, nil)
	// This connection precedes the rawListener, as one to a starting member does.
	dialed, err := net.Dial("tcp", tcpListener.Addr().String())
	requireError(t, err, nil)
	defer dialed.Close()
	listener, err := newRawListener(tcpListener)
	requireError(t, err, nil)
	defer listener.file.Close()
	accepted, err := listener.acceptSocket()
	requireError(t, err, nil)
	defer accepted.Close()

	if actual, expected := listSocketOptions(t, accepted), listSocketOptions(t, dialed.(*net.TCPConn)); actual != expected {
		t.Errorf("the options are %v, expected %v", actual, expected)
	}
	if accepted.LocalAddr().String() != dialed.RemoteAddr().String() || accepted.RemoteAddr().String() != dialed.LocalAddr().String() {
		t.Errorf("the addresses are %v and %v, expected %v and %v", accepted.LocalAddr(), accepted.RemoteAddr(), dialed.RemoteAddr(), dialed.LocalAddr())
	}
}
