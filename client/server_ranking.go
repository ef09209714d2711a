package client

import (
	"cmp"
	"net"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/service"
)

const voterRank = 4

// canSubstitute reports whether role serves the requests of preferredRole. Followers take no appends.
func canSubstitute(role, preferredRole Role) bool {
	return role != service.RoleFollower || preferredRole != service.RoleGateway
}

// isSuspected is false for a configured server, whose position is the user's choice.
func (s *server) isSuspected(now time.Time) bool {
	return !s.isConfigured && now.Sub(s.suspicionTime) <= failurePenalty
}

// isOutsideZone is false for a configured server too.
func (s *server) isOutsideZone(zone string) bool {
	return !s.isConfigured && zone != "" && s.zone != zone
}

// getRank orders the servers that have not failed, for a request that suits preferredRole.
func (s *server) getRank(preferredRole Role) int {
	switch {
	case s.isConfigured && s.role == preferredRole:
		return 0
	case s.isConfigured:
		return 1
	case s.needsLookup:
		return voterRank + 1
	case s.role == preferredRole:
		return 2
	case s.role == service.RoleGateway:
		return 3
	}
	return voterRank
}

// listCandidates returns all servers, best first. Among those that failed, the oldest failure is best.
// Servers that cannot serve the request come last, as sources of other addresses.
func (s *serverSet) listCandidates(preferredRole Role) []server {
	return s.listCandidatesAwayFrom(preferredRole, "")
}

// listCandidatesAwayFrom ranks the servers on the host of silentAddress, and of the last replaced server, behind others.
func (s *serverSet) listCandidatesAwayFrom(preferredRole Role, silentAddress string) []server {
	s.mutex.Lock()
	candidates, silentHosts := slices.Clone(s.servers), []string{getHost(silentAddress)}
	if time.Since(s.silenceTime) <= failurePenalty {
		silentHosts = append(silentHosts, getHost(s.silentAddress))
	}
	now, zone := time.Now(), s.zone
	oldestFailureTime := now.Add(-failurePenalty)
	if now.Before(s.searchEndTime) && s.searchStartTime.Before(oldestFailureTime) {
		oldestFailureTime = s.searchStartTime
	}
	s.mutex.Unlock()
	for i := range candidates {
		candidates[i].needsLookup = !candidates[i].isConfigured && !s.resolver.IsResolved(candidates[i].address)
		candidates[i].isLastChoice = candidates[i].getRank(preferredRole) >= voterRank || slices.Contains(silentHosts, getHost(candidates[i].address))
		if candidates[i].failureTime.Before(oldestFailureTime) {
			candidates[i].failureTime, candidates[i].minHedgeDelay = time.Time{}, 0
		}
	}
	slices.SortStableFunc(candidates, func(a, b server) int {
		return cmp.Or(compareBools(!canSubstitute(a.role, preferredRole), !canSubstitute(b.role, preferredRole)),
			a.failureTime.Compare(b.failureTime), compareBools(a.isLastChoice, b.isLastChoice),
			compareBools(a.isSuspected(now), b.isSuspected(now)), a.getRank(preferredRole)-b.getRank(preferredRole),
			compareBools(a.isOutsideZone(zone), b.isOutsideZone(zone)))
	})
	if preferredRole == service.RoleFollower && candidates[0].role == service.RoleVoter {
		promoteFollower(candidates, silentHosts)
	}
	return candidates
}

// promoteFollower moves one healthy follower to the front, so that reads do not compete with a voter's
// commits. The others stay behind the configured servers, which may be the only reachable ones.
func promoteFollower(candidates []server, silentHosts []string) {
	index := slices.IndexFunc(candidates, func(known server) bool {
		return known.role == service.RoleFollower && known.failureTime.IsZero() && !known.isSuspected(time.Now()) &&
			!slices.Contains(silentHosts, getHost(known.address))
	})
	if index > 0 {
		follower := candidates[index]
		copy(candidates[1:], candidates[:index])
		candidates[0] = follower
	}
}

// deferRepeatedHosts puts one healthy candidate of each host before the second of any, so that a host that is down costs one connect timeout.
func deferRepeatedHosts(candidates []server) {
	candidates = getHealthyPrefix(candidates)
	firstAddresses := map[string]string{}
	for _, known := range slices.Backward(candidates) {
		firstAddresses[getHost(known.address)] = known.address
	}
	isRepeated := func(known server) bool { return firstAddresses[getHost(known.address)] != known.address }
	slices.SortStableFunc(candidates, func(a, b server) int { return compareBools(isRepeated(a), isRepeated(b)) })
}

// deferZone puts the healthy candidates of zone behind the other healthy ones, so that a zone that is down costs one connect timeout.
func deferZone(candidates []server, zone string) {
	if zone != "" {
		slices.SortStableFunc(getHealthyPrefix(candidates), func(a, b server) int { return compareBools(a.zone == zone, b.zone == zone) })
	}
}

func getHealthyPrefix(candidates []server) []server {
	if index := slices.IndexFunc(candidates, func(known server) bool { return known.isLastChoice || !known.failureTime.IsZero() }); index >= 0 {
		return candidates[:index]
	}
	return candidates
}

// compareBools orders false before true.
func compareBools(a, b bool) int {
	switch {
	case a == b:
		return 0
	case b:
		return -1
	}
	return 1
}

func getHost(address string) string {
	host, _, _ := net.SplitHostPort(address)
	return host
}
