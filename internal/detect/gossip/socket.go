package gossip

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"syscall"

	"github.com/quorlog/quorlog/internal/detect/swim"
	"github.com/quorlog/quorlog/internal/net/rawsocket"
)

// packetSocket does non-blocking UDP I/O.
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
		length, errno := rawsocket.ReadPacket(descriptor, s.buffer[:])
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
	_ = s.raw.Control(func(descriptor uintptr) { rawsocket.SendPacket(descriptor, destination, payload) })
}

// canReach reports whether the socket can send to the address family of ip.
func (s *packetSocket) canReach(ip netip.Addr) bool {
	return s.localIP.Is4() == ip.Is4() || s.localIP == netip.IPv6Unspecified()
}
