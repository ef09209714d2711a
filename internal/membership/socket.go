package membership

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"os"
	"syscall"
	"unsafe"

	"github.com/quorlog/quorlog/internal/swim"
)

const (
	// receiveBufferBytes holds a ping from each of a thousand members. The kernel may grant less.
	receiveBufferBytes = 1 << 20
	// maxPacketsPerRead keeps a backlog from delaying heartbeats and acks. A starved member would
	// otherwise spend each of its time slices on reading, and send nothing.
	maxPacketsPerRead = 8
)

// packetSocket does non-blocking UDP I/O with RawSyscall, which avoids waking the runtime's
// monitor thread for every packet.
type packetSocket struct {
	raw          syscall.RawConn
	localIP      netip.Addr
	handlePacket func(payload []byte)
	// hasBacklog is true if the last read stopped at maxPacketsPerRead.
	hasBacklog bool
	// buffer has one spare byte, so that an oversized packet is recognised.
	buffer [swim.MaxPacketBytes + maxEnvelopeBytes + 1]byte
}

func newPacketSocket(conn *net.UDPConn, handlePacket func(payload []byte)) (*packetSocket, error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return nil, err
	}
	localIP := conn.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap()
	return &packetSocket{raw: raw, localIP: localIP, handlePacket: handlePacket}, conn.SetReadBuffer(receiveBufferBytes)
}

// receivePackets waits for a packet or the read deadline, and handles what has arrived.
func (s *packetSocket) receivePackets() error {
	err := s.raw.Read(s.drainQueue)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		// After a pause of this process, answers are queued behind the expired deadline.
		return s.raw.Control(func(descriptor uintptr) { s.drainQueue(descriptor) })
	}
	return err
}

func (s *packetSocket) drainQueue(descriptor uintptr) (hasReceived bool) {
	for range maxPacketsPerRead {
		length, _, errno := syscall.RawSyscall(syscall.SYS_READ, descriptor, uintptr(unsafe.Pointer(&s.buffer[0])), uintptr(len(s.buffer)))
		if s.hasBacklog = errno == 0; errno != 0 {
			break
		}
		hasReceived = true
		s.handlePacket(s.buffer[:length])
	}
	return hasReceived
}

// sendPacket never blocks. A failure is packet loss, which the protocol tolerates.
func (s *packetSocket) sendPacket(destination netip.AddrPort, payload []byte) {
	var portBytes [2]byte
	binary.BigEndian.PutUint16(portBytes[:], destination.Port())
	port := binary.NativeEndian.Uint16(portBytes[:])
	var address unsafe.Pointer
	var addressBytes uintptr
	// Linux accepts an IPv4 address on a dual-stack socket too.
	if ip := destination.Addr().Unmap(); ip.Is4() {
		address, addressBytes = unsafe.Pointer(&syscall.RawSockaddrInet4{Family: syscall.AF_INET, Port: port, Addr: ip.As4()}), syscall.SizeofSockaddrInet4
	} else {
		address, addressBytes = unsafe.Pointer(&syscall.RawSockaddrInet6{Family: syscall.AF_INET6, Port: port, Addr: ip.As16()}), syscall.SizeofSockaddrInet6
	}
	_ = s.raw.Control(func(descriptor uintptr) {
		_, _, _ = syscall.RawSyscall6(syscall.SYS_SENDTO, descriptor, uintptr(unsafe.Pointer(&payload[0])), uintptr(len(payload)), 0, uintptr(address), addressBytes)
	})
}

// canReach reports whether the socket can send to the address family of ip.
func (s *packetSocket) canReach(ip netip.Addr) bool {
	return s.localIP.Is4() == ip.Is4() || s.localIP == netip.IPv6Unspecified()
}
