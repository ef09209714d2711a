package kafkaapi

import (
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/quorlog/quorlog/internal/base/service"
)

// startHandover follows the announcement of this member's stop.
func (s *server) startHandover() {
	time.AfterFunc(drainHandoverDelay, func() { s.isHandingOver.Store(true) })
}

// checkHandover fails on a draining gateway whose metadata names another. Clients load metadata after
// that error, and otherwise only every few minutes. It suits only the requests that every client repeats.
func (s *server) checkHandover() error {
	if s.Role != service.RoleGateway || !s.isHandingOver.Load() {
		return nil
	}
	gateways := s.topology.getTopology().gateways
	if len(gateways) == 0 || slices.ContainsFunc(gateways, func(listed broker) bool { return listed.name == s.Name }) {
		return nil
	}
	return kerr.NotLeaderForPartition
}
