package uplink

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/detect/slowgateway"
	"github.com/quorlog/quorlog/internal/net/transport"
)

// This file drives package slowgateway: the Server probes, and a gateway's Client echoes.

func encodeProbe(encoder *wire.Encoder, probe slowgateway.Probe) {
	encodeInstant(encoder, probe.SentAt)
	encoder.PutUvarint(uint64(probe.RoundTrip))
	encoder.PutUvarint(uint64(probe.PeerRoundTrip))
	encoder.PutBool(probe.IsSlow)
}

func decodeProbe(payload []byte) (slowgateway.Probe, error) {
	decoder := wire.NewDecoder(payload)
	probe := slowgateway.Probe{
		SentAt: clock.Instant(decoder.ReadUint64()), RoundTrip: time.Duration(decoder.ReadUvarint()),
		PeerRoundTrip: time.Duration(decoder.ReadUvarint()), IsSlow: decoder.ReadBool(),
	}
	return probe, decoder.Finish()
}

func (s *Server) addProbedGateway(conn *transport.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.probedGateways[conn] == nil {
		s.probedGateways[conn] = s.slowGateways.AddGateway()
	}
}

func (s *Server) forgetRoundTrips() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.slowGateways.ForgetSamples()
}

// sendProbes queues the probes that are due. The caller holds the mutex, and then announces to group, which flushes its probes.
func (s *Server) sendProbes(group int) {
	now := clock.Now()
	if s.blocks.Grantor.HasBacklog() {
		s.slowGateways.ObserveOverload(now)
	}
	for conn, gateway := range s.probedGateways {
		isAnnouncing := s.groups[conn] == group
		if probe, isDue := s.slowGateways.TakeProbe(now, gateway, isAnnouncing); isDue {
			if queueMessage(conn, kindProbe, encodeProbe, probe); !isAnnouncing {
				conn.FlushAsync()
			}
		}
	}
}

func (s *Server) handleEcho(conn *transport.Conn, payload []byte) error {
	now := clock.Now()
	sentAt, err := decodeInstant(payload)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if gateway := s.probedGateways[conn]; gateway != nil && err == nil {
		if s.config.GetZone != nil {
			gateway.Zone = s.config.GetZone(conn.Peer().Name)
		}
		s.slowGateways.ObserveEcho(now, gateway, sentAt)
	}
	return err
}

func (c *Client) echoProbe(conn *transport.Conn, voter string, payload []byte) error {
	probe, err := decodeProbe(payload)
	if err != nil {
		return err
	}
	queueMessage(conn, kindEcho, encodeInstant, probe.SentAt)
	conn.Flush()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if now := clock.Now(); voter == c.forwarder.GetLeadership().Leader {
		c.verdict.ObserveLeader(now, voter)
		c.verdict.ObserveProbe(now, probe, c.config.HasZone)
		c.reportVerdictLocked(now)
	}
	return nil
}

// reportVerdictLocked follows each probe and announcement, and so notices an expiry within a second.
func (c *Client) reportVerdictLocked(now clock.Instant) {
	if evidence := c.verdict.GetEvidence(now); evidence != c.slowEvidence && c.config.ReportSlowness != nil {
		c.slowEvidence = evidence
		c.config.ReportSlowness(evidence)
	}
}

// GetHealth returns the zero value on a voter or a follower.
func (c *Client) GetHealth() service.GatewayHealth {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return service.GatewayHealth{
		SlowEvidence: c.verdict.GetEvidence(clock.Now()), RoundTrip: c.verdict.Latest.RoundTrip, PeerRoundTrip: c.verdict.Latest.PeerRoundTrip,
		RelayStatistics: c.forwarder.GetRelayStatistics(),
	}
}
