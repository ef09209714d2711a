package membership

import (
	"context"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/swim"
)

const (
	lookupTimeout        = 5 * time.Second
	lookupRetryDelay     = time.Second
	resolutionLifetime   = 10 * time.Second
	maxConcurrentLookups = 64
	maxResolutions       = 1 << 15
	// maxPendingPackets bounds the packets that wait for the first lookup of one address.
	maxPendingPackets = 4
)

type lookupFunc func(ctx context.Context, network, host string) ([]netip.Addr, error)

// resolution is the cached lookup of one host:port. An expired destination stays in use until a
// lookup succeeds, so that a DNS outage does not look like the death of every member.
type resolution struct {
	destination    netip.AddrPort
	expiry         time.Time
	isLookupActive bool
	pending        [][]byte
}

// sender sends packets to addresses that may have host names, and never waits for a lookup.
type sender struct {
	socket     *packetSocket
	lookup     lookupFunc
	goroutines *sync.WaitGroup
	logger     *slog.Logger
	warning    throttledWarning

	mutex       sync.Mutex
	resolutions map[string]*resolution
	lookupCount int
}

func newSender(socket *packetSocket, lookup lookupFunc, goroutines *sync.WaitGroup, logger *slog.Logger) *sender {
	return &sender{socket: socket, lookup: lookup, goroutines: goroutines, logger: logger, resolutions: map[string]*resolution{}}
}

// sendPackets sends to literal and cached addresses even after ctx has ended.
func (s *sender) sendPackets(ctx context.Context, packets []swim.Message) {
	for _, packet := range packets {
		if destination, err := netip.ParseAddrPort(packet.Address); err == nil {
			s.socket.sendPacket(destination, packet.Payload)
		} else {
			s.sendToHostName(ctx, packet)
		}
	}
}

func (s *sender) sendToHostName(ctx context.Context, packet swim.Message) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry := s.resolutions[packet.Address]
	if entry == nil {
		if len(s.resolutions) >= maxResolutions {
			clear(s.resolutions)
		}
		entry = &resolution{}
		s.resolutions[packet.Address] = entry
	}
	if !entry.isLookupActive && s.lookupCount < maxConcurrentLookups && time.Now().After(entry.expiry) {
		entry.isLookupActive = true
		s.lookupCount++
		s.goroutines.Go(func() { s.refreshResolution(ctx, packet.Address, entry) })
	}
	if entry.destination.IsValid() {
		s.socket.sendPacket(entry.destination, packet.Payload)
	} else if entry.isLookupActive && len(entry.pending) < maxPendingPackets {
		entry.pending = append(entry.pending, packet.Payload)
	}
}

func (s *sender) refreshResolution(ctx context.Context, address string, entry *resolution) {
	destination, err := s.resolveAddress(ctx, address)
	if err != nil && ctx.Err() == nil {
		s.warning.logIfDue(s.logger, "cannot resolve a member's address", "address", address, "error", err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lookupCount--
	pending := entry.pending
	entry.isLookupActive, entry.pending, entry.expiry = false, nil, time.Now().Add(lookupRetryDelay)
	if err == nil {
		entry.destination, entry.expiry = destination, time.Now().Add(resolutionLifetime)
		for _, payload := range pending {
			s.socket.sendPacket(destination, payload)
		}
	}
}

func (s *sender) resolveAddress(ctx context.Context, address string) (netip.AddrPort, error) {
	host, portText, err := net.SplitHostPort(address)
	if err != nil {
		return netip.AddrPort{}, err
	}
	port, err := strconv.ParseUint(portText, 10, 16)
	if err != nil {
		return netip.AddrPort{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	ips, err := s.lookup(ctx, s.socket.getIPNetwork(), host)
	if err != nil {
		return netip.AddrPort{}, err
	}
	// net.Listen binds a host name's first IPv4 address if it has one.
	index := max(0, slices.IndexFunc(ips, func(ip netip.Addr) bool { return ip.Unmap().Is4() }))
	return netip.AddrPortFrom(ips[index], uint16(port)), nil
}
