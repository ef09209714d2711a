package gossip

import (
	"context"
	"errors"
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/quorlog/quorlog/internal/base/backoff"
	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/transport"
)

// watchMember holds an idle connection to an observed member until ctx ends. When that process
// dies, its kernel closes the connection and refuses the redial.
func (s *Service) watchMember(ctx context.Context, endpoint service.Endpoint) {
	// A refusal counts once per established connection. Otherwise a firewall that rejects TCP
	// and passes UDP would cause an endless series of deaths and refutations.
	wasConnected := false
	for delay := redialBackoff.Min; ; delay = redialBackoff.GetDelay(delay) {
		start := time.Now()
		switch err := s.holdConnection(ctx, endpoint.Address); {
		case err == nil:
			wasConnected = true
			if time.Since(start) > delay {
				delay = redialBackoff.Min
			}
		case wasConnected && errors.Is(err, syscall.ECONNREFUSED):
			wasConnected = false
			s.updateNode(func(now clock.Instant) { s.node.ReportRefusal(now, endpoint) })
		}
		if !notify.Sleep(ctx, backoff.AddJitter(delay, rand.Float64())) {
			return
		}
	}
}

// holdConnection returns the dial's error, or nil once an established connection has ended.
func (s *Service) holdConnection(ctx context.Context, address string) error {
	dialContext, cancel := context.WithTimeout(ctx, watchDialTimeout)
	conn, err := s.config.Dialer.Dial(dialContext, address, transport.ChannelMembership)
	cancel()
	if err != nil {
		return err
	}
	defer conn.Abort()
	defer context.AfterFunc(ctx, conn.Abort)()
	_, _ = conn.Receive() // The peer sends nothing, so any result ends the connection.
	return nil
}
