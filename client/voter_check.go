package client

import (
	"fmt"

	"github.com/quorlog/quorlog/internal/base/service"
)

// checkVoters refuses a discovered server that follows other voters than the previous server did. Gossip
// keeps listing a member that follows a copy of the cluster, so only a configured server can report that most voters have moved.
func (s *serverSet) checkVoters(address string, voters service.VoterSet) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if known := s.findLocked(address); (known == nil || !known.isConfigured) && s.voters.Contradicts(voters) {
		return fmt.Errorf("%w: the member at %s follows the voters %v, expected %v; if most voters have moved, configure the address of a running member",
			ErrUnreachable, address, voters, s.voters)
	}
	if len(voters) > 0 {
		s.voters = voters
	}
	return nil
}
