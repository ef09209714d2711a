// Package gossip drives the gossip protocol of package swim with real sockets and time.
package gossip

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/detect/swim"
	"github.com/quorlog/quorlog/internal/net/rawtimer"
	"github.com/quorlog/quorlog/internal/net/transport"
)

// Config holds a Service's parameters.
type Config struct {
	Name string
	Role service.Role
	// Address is the advertised host:port of Socket and of the TCP listener.
	Address string
	HTTPURL string
	// KafkaAddress may be empty.
	KafkaAddress string
	// Zone may be empty. It is announced from feature level 4.
	Zone string
	// SeedAddresses are members to join through. They may be down, and may include this member.
	SeedAddresses []string
	// Socket must stay open until Run returns. The caller closes it.
	Socket *net.UDPConn
	// Dialer supplies the cluster ID and the credentials too.
	Dialer transport.Dialer
	Logger *slog.Logger
}

// Validate returns an error if gossip cannot carry the name, role or addresses.
func (c Config) Validate() error { return c.getProfile().Validate() }

func (c Config) getProfile() swim.Profile {
	return swim.Profile{Name: c.Name, Role: c.Role, Address: c.Address, HTTPURL: c.HTTPURL, KafkaAddress: c.KafkaAddress, Zone: c.Zone}
}

// getAnnouncedZone is empty while the cluster may have members that would discard each packet with a zone.
func (c Config) getAnnouncedZone() string {
	if c.Dialer.Identity.FeatureLevel() < wire.FeatureLevel4 {
		return ""
	}
	return c.Zone
}

// Service is a member's view of the cluster. It is safe for concurrent use.
//
// One goroutine receives packets, runs the timers and performs all effects. It always waits in a read of
// the socket, which its only timer interrupts, so a packet or a tick costs one wake-up.
type Service struct {
	config Config
	// mutex guards node, isInterrupted and the socket's read deadline. It is never held during I/O or a callback.
	mutex         sync.Mutex
	node          *swim.Node
	seedAddresses []string
	// isInterrupted is true while the read deadline is in the past.
	isInterrupted bool

	packetWarning, exchangeWarning throttledWarning

	// The fields below belong to Run.
	timer *rawtimer.Timer
	// timerDeadline is the deadline of the node for which timer is set.
	timerDeadline clock.Instant
	// envelopes is nil without credentials.
	envelopes    *envelopeCodec
	subscribers  []func(service.Member)
	watchCancels map[service.Endpoint]context.CancelFunc
	goroutines   sync.WaitGroup
	hasRun       bool
}

// New returns a Service that lists only this member until it runs. config must be valid.
func New(config Config) *Service {
	s := &Service{config: config, watchCancels: map[service.Endpoint]context.CancelFunc{}}
	if keys := config.Dialer.Identity.Member; keys != nil {
		s.envelopes = newEnvelopeCodec(keys)
	}
	s.node, s.seedAddresses = newNode(config, config.SeedAddresses), config.SeedAddresses
	return s
}

func newNode(config Config, seedAddresses []string) *swim.Node {
	nodeConfig := swim.Config{
		Profile:       config.getProfile(),
		ProcessID:     uint64(time.Now().UnixNano()),
		SeedAddresses: seedAddresses,
		Random:        rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
	}
	nodeConfig.Profile.Zone = config.getAnnouncedZone()
	if keys := config.Dialer.Identity.Member; keys != nil {
		nodeConfig.Signer = keys
	}
	return swim.New(nodeConfig, clock.Now())
}

// replaceNode begins a new process, because the record of one that has left is final.
func (s *Service) replaceNode() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.node = newNode(s.config, s.seedAddresses)
	clear(s.watchCancels)
}

// SetSeeds replaces Config.SeedAddresses, because voters have moved.
func (s *Service) SetSeeds(addresses []string) {
	s.updateNode(func(now clock.Instant) {
		s.seedAddresses = addresses
		s.node.SetSeeds(now, addresses)
	})
}

// RenewSignature must follow each reload of the credentials.
func (s *Service) RenewSignature() { s.updateNode(func(clock.Instant) { s.node.RenewSignature() }) }

// Subscribe registers a callback for each change of another member's state or process. Call it
// before Run. Callbacks run in order on one goroutine; they may call the Service and must not block.
func (s *Service) Subscribe(callback func(service.Member)) {
	s.subscribers = append(s.subscribers, callback)
}

// ListMembers returns every known member, this one included, sorted by name.
func (s *Service) ListMembers() []service.Member {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.node.ListMembers(clock.Now())
}

// ListEndpoints returns the alive and suspect members of role, sorted by name, without draining gateways. It returns
// voters in every state. The result is cached, and must not be modified.
func (s *Service) ListEndpoints(role service.Role) []service.Endpoint {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.node.ListEndpoints(role)
}

// GroupEndpointsByZone returns the members of ListEndpoints by zone, which is "" for those without one.
// The result is cached, and must not be modified.
func (s *Service) GroupEndpointsByZone(role service.Role) map[string][]service.Endpoint {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.node.GroupEndpointsByZone(role)
}

// GetZone returns the zone that the member name has announced, or "".
func (s *Service) GetZone(name string) string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.node.GetZone(name)
}

// ReportImpairment tells every member about an impairment of the member name, which may be this one.
// It lasts until a call with empty evidence, or until either process ends. It never blocks, and
// repeating it sends nothing. Subscribers are not called for impairments.
func (s *Service) ReportImpairment(name string, cause service.ImpairmentCause, evidence string) {
	s.updateNode(func(now clock.Instant) { s.node.ReportImpairment(now, name, cause, evidence) })
}

// ListImpairments returns the current reports about the member name.
func (s *Service) ListImpairments(name string) []service.Impairment {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.node.ListImpairments(name)
}

// ListDrainingNames returns the members that have announced their stop, sorted.
func (s *Service) ListDrainingNames() []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.node.ListImpairedNames(service.ImpairmentDraining)
}

// Run takes part in gossip until ctx ends, and then announces that this member has left.
// A later call joins again as a new process.
func (s *Service) Run(ctx context.Context) {
	if s.hasRun {
		s.replaceNode()
	}
	s.hasRun = true
	defer s.goroutines.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if err := s.runLoop(ctx); err != nil {
		s.config.Logger.Error("gossip stopped", "error", err)
	}
}

func (s *Service) runLoop(ctx context.Context) error {
	socket, err := newPacketSocket(s.config.Socket, s.handlePacket)
	if err = errors.Join(err, s.config.Validate()); err != nil {
		return err
	}
	interrupt := func() { s.updateNode(func(clock.Instant) {}) }
	if s.timer, err = rawtimer.New(interrupt); err != nil {
		return err
	}
	defer s.timer.Close()
	interrupt()
	sender := newSender(socket, s.config.Dialer.GetResolver(), &s.goroutines, s.config.Logger)
	defer context.AfterFunc(ctx, interrupt)()
	for {
		s.performEffects(ctx, sender, s.advanceNode(socket.hasBacklog))
		// This check follows advanceNode, which may overwrite the wake-up for the end of ctx.
		if ctx.Err() != nil {
			break
		}
		if err := socket.receivePackets(); err != nil {
			return err
		}
	}
	var announcements []swim.Message
	s.updateNode(func(clock.Instant) { announcements = s.node.Leave() })
	sender.sendPackets(ctx, s.sealPackets(announcements))
	return nil
}

func (s *Service) handlePacket(payload []byte) {
	if err := s.deliverPacket(payload); err != nil && !errors.Is(err, errDuplicatePacket) {
		s.packetWarning.logIfDue(s.config.Logger, "ignored a gossip packet", "error", err)
	}
}

func (s *Service) deliverPacket(packet []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.node.SetClusterID(s.config.Dialer.Identity.ClusterID())
	if s.envelopes == nil {
		return s.node.HandlePacket(clock.Now(), packet)
	}
	opened, err := s.envelopes.openPacket(packet)
	if err != nil {
		return err
	}
	s.config.Dialer.Identity.Authenticator.ObservePeerCount(opened.revocationCount)
	return s.node.HandleAuthenticatedPacket(clock.Now(), opened.payload, opened.Envelope)
}

// sealPackets replaces each payload with its envelope, if this member has credentials.
func (s *Service) sealPackets(packets []swim.Message) []swim.Message {
	if s.envelopes != nil {
		for i := range packets {
			packets[i].Payload = s.envelopes.sealPacket(packets[i], s.config.Dialer.Identity.Authenticator.CountRevocations())
		}
	}
	return packets
}

func (s *Service) advanceNode(hasBacklog bool) swim.Effects {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.node.SetClusterID(s.config.Dialer.Identity.ClusterID())
	s.node.SetBacklog(hasBacklog)
	s.node.AnnounceZone(s.config.getAnnouncedZone())
	now := clock.Now()
	effects := s.node.Advance(now)
	if deadline := s.node.Deadline(); deadline != s.timerDeadline || s.isInterrupted {
		s.timerDeadline = deadline
		s.timer.Reset(deadline.Sub(now))
	}
	if s.isInterrupted {
		s.isInterrupted = false
		s.setReadDeadline(time.Time{})
	}
	return effects
}

// updateNode runs update with exclusive access to the node, and wakes the loop to perform the effects.
func (s *Service) updateNode(update func(now clock.Instant)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	update(clock.FromTime(now))
	s.isInterrupted = true
	s.setReadDeadline(now)
}

func (s *Service) setReadDeadline(deadline time.Time) {
	_ = s.config.Socket.SetReadDeadline(deadline) // Fails only on a closed socket, which the loop reports.
}

func (s *Service) performEffects(ctx context.Context, sender *sender, effects swim.Effects) {
	sender.sendPackets(ctx, s.sealPackets(effects.Packets))
	for _, request := range effects.Exchanges {
		s.goroutines.Go(func() { s.exchangeState(ctx, request) })
	}
	for _, endpoint := range effects.StoppedWatches {
		s.watchCancels[endpoint]()
		delete(s.watchCancels, endpoint)
	}
	for _, endpoint := range effects.StartedWatches {
		watchContext, cancel := context.WithCancel(ctx)
		s.watchCancels[endpoint] = cancel
		s.goroutines.Go(func() { s.watchMember(watchContext, endpoint) })
	}
	for _, changed := range effects.Changes {
		s.logChange(ctx, changed)
		for _, callback := range s.subscribers {
			callback(changed)
		}
	}
	for _, changed := range effects.Reports {
		s.logReport(changed)
	}
	if effects.DuplicateAddress != "" {
		s.config.Logger.Error("another live process has this member's name, so the cluster does not list this one; stop one of them or change --name",
			"name", s.config.Name, "other_address", effects.DuplicateAddress)
	}
}
