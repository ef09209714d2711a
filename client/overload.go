package client

import (
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/service"
)

// refusalSeries is a series of ErrOverloaded from one server.
type refusalSeries struct {
	address string
	// lastTime includes the delay that the last refusal stated.
	firstTime, lastTime time.Time
}

func (r *refusalSeries) addRefusal(address string, now time.Time, retryDelay time.Duration) (isSustained bool) {
	if address != r.address || now.Sub(r.lastTime) > maxRefusalInterval {
		r.address, r.firstTime = address, now
	}
	r.lastTime = now.Add(retryDelay)
	return now.Sub(r.firstTime) >= sustainedOverloadDuration
}

// recordOverload takes an ErrOverloaded from address, and reports whether appends should move to another gateway.
func (s *serverSet) recordOverload(address string, now time.Time, retryDelay time.Duration) (shouldMove bool) {
	s.mutex.Lock()
	isSustained := s.refusals.addRefusal(address, now, retryDelay)
	s.mutex.Unlock()
	return isSustained && s.leaveOverloadedServer(address, now)
}

// leaveOverloadedServer reports whether appends should move from address. The leader may be the cause, and then
// a new connection only adds load. So they move at most once in failurePenalty, and only if there is another gateway.
// A voter would otherwise be next, and the leader's own clients pass through no admission queue.
func (s *serverSet) leaveOverloadedServer(address string, now time.Time) (shouldMove bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isAlternative := func(known server) bool {
		return known.role == service.RoleGateway && known.address != address && now.Sub(known.failureTime) > failurePenalty
	}
	if now.Sub(s.overloadMoveTime) < failurePenalty || !slices.ContainsFunc(s.servers, isAlternative) {
		return false
	}
	s.overloadMoveTime = now
	return true
}
