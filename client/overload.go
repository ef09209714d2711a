package client

import (
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/service"
)

// refusalSeries is a series of ErrOverloaded from one server.
type refusalSeries struct {
	address             string
	firstTime, lastTime time.Time
}

func (r *refusalSeries) addRefusal(address string, now time.Time) (isSustained bool) {
	if address != r.address || now.Sub(r.lastTime) > maxRefusalInterval {
		r.address, r.firstTime = address, now
	}
	r.lastTime = now
	return now.Sub(r.firstTime) >= sustainedOverloadDuration
}

// recordOverload reports whether appends should move from address to another server. The leader may
// be the cause, and then a new connection only adds load. So they move at most once in
// failurePenalty, and only if there is another gateway, since a voter would otherwise be next.
func (s *serverSet) recordOverload(address string, now time.Time) (shouldMove bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isAlternative := func(known server) bool {
		return known.role == service.RoleGateway && known.address != address && now.Sub(known.failureTime) > failurePenalty
	}
	if !s.refusals.addRefusal(address, now) || now.Sub(s.overloadMoveTime) < failurePenalty || !slices.ContainsFunc(s.servers, isAlternative) {
		return false
	}
	s.overloadMoveTime = now
	return true
}
