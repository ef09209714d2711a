package feedplan

import (
	"maps"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/clock"
	"github.com/quorlog/quorlog/internal/service"
)

const (
	// HedgeDelay is the silence after which a history request also goes to the next source.
	HedgeDelay = 200 * time.Millisecond
	// failedHedgeDelay replaces HedgeDelay for a source that failed recently.
	failedHedgeDelay = 20 * time.Millisecond
	// maxFollowerSources bounds the followers that one request tries.
	maxFollowerSources = 4

	minSourceBackoff = time.Second
	maxSourceBackoff = 16 * time.Second
	// backoffRetention is how long after its end a backoff is kept. A departed source never succeeds.
	backoffRetention = time.Minute
)

// Source is a member to request history from.
type Source struct {
	service.Endpoint
	IsLeader bool
	// StartDelay is how long the sources before this one must be silent before it is asked too.
	// It is asked at once when they have all failed.
	StartDelay time.Duration
}

type sourceBackoff struct {
	duration time.Duration
	endTime  clock.Instant
}

// SourceSelector spreads history requests over the members. The zero value is ready to use.
type SourceSelector struct {
	requestCount int
	backoffs     map[string]sourceBackoff
	// openCounts holds the positive counts of unanswered requests, by source.
	openCounts map[string]int
}

// RankSources lists the sources for one request: followers, which are off the commit path; then
// non-leader voters; then those of both that failed recently; and last the leader.
func (s *SourceSelector) RankSources(now clock.Instant, topology Topology) []Source {
	s.requestCount++
	followers := slices.DeleteFunc(rotateLeft(topology.Followers, topology.hashName()),
		func(follower service.Endpoint) bool { return follower.Name == topology.Name })
	followers = takeFirst(s.moveFailedLast(now, followers), maxFollowerSources)
	voters, leader := topology.splitVoters(0)
	endpoints := slices.Concat(s.sortByOpenRequests(followers), s.sortByOpenRequests(voters))

	sources := make([]Source, 0, len(endpoints)+len(leader))
	var delay time.Duration
	for _, endpoint := range s.moveFailedLast(now, endpoints) {
		sources = append(sources, Source{Endpoint: endpoint, StartDelay: delay})
		if delay = HedgeDelay; s.hasFailed(now, endpoint.Name) {
			delay = failedHedgeDelay
		}
	}
	for _, endpoint := range leader {
		sources = append(sources, Source{Endpoint: endpoint, IsLeader: true, StartDelay: HedgeDelay})
	}
	return sources
}

// sortByOpenRequests returns a copy of endpoints with the fewest open requests first, and ties in rotation.
// With rotation alone, the receiver's whole window would wait at the slowest source, and the others would be idle.
func (s *SourceSelector) sortByOpenRequests(endpoints []service.Endpoint) []service.Endpoint {
	sorted := rotateLeft(endpoints, s.requestCount)
	slices.SortStableFunc(sorted, func(a, b service.Endpoint) int { return s.openCounts[a.Name] - s.openCounts[b.Name] })
	return sorted
}

func (s *SourceSelector) moveFailedLast(now clock.Instant, endpoints []service.Endpoint) []service.Endpoint {
	var failed []service.Endpoint
	healthy := make([]service.Endpoint, 0, len(endpoints))
	for _, endpoint := range endpoints {
		if s.hasFailed(now, endpoint.Name) {
			failed = append(failed, endpoint)
		} else {
			healthy = append(healthy, endpoint)
		}
	}
	return append(healthy, failed...)
}

func (s *SourceSelector) hasFailed(now clock.Instant, name string) bool {
	return now < s.backoffs[name].endTime
}

// BeginRequest records that a request to a source is open until EndRequest.
func (s *SourceSelector) BeginRequest(name string) {
	if s.openCounts == nil {
		s.openCounts = make(map[string]int)
	}
	s.openCounts[name]++
}

// EndRequest records the end of a request, whatever its result.
func (s *SourceSelector) EndRequest(name string) {
	if s.openCounts[name]--; s.openCounts[name] == 0 {
		delete(s.openCounts, name)
	}
}

// ObserveFailure records that a source was unreachable, was silent or lacked the batches.
// Concurrent requests that fail together count once.
func (s *SourceSelector) ObserveFailure(now clock.Instant, name string) {
	if s.hasFailed(now, name) {
		return
	}
	if s.backoffs == nil {
		s.backoffs = make(map[string]sourceBackoff)
	}
	maps.DeleteFunc(s.backoffs, func(_ string, backoff sourceBackoff) bool { return now.Sub(backoff.endTime) > backoffRetention })
	duration := min(max(2*s.backoffs[name].duration, minSourceBackoff), maxSourceBackoff)
	s.backoffs[name] = sourceBackoff{duration: duration, endTime: now.Add(duration)}
}

// ObserveSuccess records that a source returned batches.
func (s *SourceSelector) ObserveSuccess(name string) { delete(s.backoffs, name) }
