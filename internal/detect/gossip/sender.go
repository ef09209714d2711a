package gossip

import (
	"context"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"sync"

	"github.com/quorlog/quorlog/internal/detect/swim"
	"github.com/quorlog/quorlog/internal/net/transport"
)

// sender sends packets to addresses that may have host names, and never waits for a lookup.
type sender struct {
	socket       *packetSocket
	resolver     *transport.Resolver
	goroutines   *sync.WaitGroup
	logger       *slog.Logger
	warning      throttledWarning
	pendingSlots chan struct{}
}

func newSender(socket *packetSocket, resolver *transport.Resolver, goroutines *sync.WaitGroup, logger *slog.Logger) *sender {
	return &sender{socket: socket, resolver: resolver, goroutines: goroutines, logger: logger, pendingSlots: make(chan struct{}, maxPendingPackets)}
}

// sendPackets sends to literal and known addresses even after ctx has ended.
func (s *sender) sendPackets(ctx context.Context, packets []swim.Message) {
	for _, packet := range packets {
		if destination, err := netip.ParseAddrPort(packet.Address); err == nil {
			s.socket.sendPacket(destination, packet.Payload)
		} else if !s.sendToHostName(packet) {
			s.sendAfterLookup(ctx, packet)
		}
	}
}

// sendToHostName returns false if no address of the host is known.
func (s *sender) sendToHostName(packet swim.Message) bool {
	host, portText, splitError := net.SplitHostPort(packet.Address)
	port, portError := strconv.ParseUint(portText, 10, 16)
	if splitError != nil || portError != nil {
		return true
	}
	ips, err := s.resolver.GetIPs(host)
	if err != nil {
		s.warning.logIfDue(s.logger, "cannot resolve a member's address", "address", packet.Address, "known_ips", ips, "error", err)
	}
	// net.Listen binds a host name's first IPv4 address if it has one.
	index := slices.IndexFunc(ips, func(ip netip.Addr) bool { return ip.Is4() && s.socket.canReach(ip) })
	if index < 0 {
		index = slices.IndexFunc(ips, s.socket.canReach)
	}
	if index >= 0 {
		s.socket.sendPacket(netip.AddrPortFrom(ips[index], uint16(port)), packet.Payload)
	}
	return len(ips) > 0
}

func (s *sender) sendAfterLookup(ctx context.Context, packet swim.Message) {
	select {
	case s.pendingSlots <- struct{}{}:
		s.goroutines.Go(func() {
			if s.resolver.WaitUntilResolved(ctx, packet.Address) == nil {
				s.sendToHostName(packet)
			}
			<-s.pendingSlots
		})
	default:
	}
}
