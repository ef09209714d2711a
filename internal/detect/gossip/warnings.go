package gossip

import (
	"fmt"
	"slices"

	"github.com/quorlog/quorlog/internal/base/service"
)

const udpRemedy = "allow UDP in both directions on the port of --listen, or failures are detected late"

// ListWarnings returns the status warnings about blocked UDP: this member's own, and that of the
// others if includesPeers.
func (s *Service) ListWarnings(includesPeers bool) []string {
	s.mutex.Lock()
	names := s.node.ListImpairedNames(service.ImpairmentUDPBlocked)
	s.mutex.Unlock()
	switch {
	case slices.Contains(names, s.config.Name):
		return []string{fmt.Sprintf("this member reaches its peers over TCP, but not over UDP from %s; %s", s.config.Address, udpRemedy)}
	case includesPeers && len(names) > 0:
		return []string{fmt.Sprintf("%d members, such as %q, answer over TCP but not over UDP; %s", len(names), names[:min(len(names), maxWarningNames)], udpRemedy)}
	}
	return nil
}
