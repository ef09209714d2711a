package feedplan

import (
	"cmp"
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
	// loadRetention is how long the sourceLoad of an idle source is kept.
	loadRetention = 10 * time.Second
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

// sourceLoad describes this member's requests to one source.
type sourceLoad struct {
	openCount int
	// serviceTime is the moving average of the source's time for one reply, or 0 before the first.
	serviceTime time.Duration
	lastEndTime clock.Instant
}

// estimateBacklog returns the time that the source needs for its open requests. It is 0 for an
// idle source, which therefore gets a request however slow it was, and so is measured again.
func (l sourceLoad) estimateBacklog() time.Duration {
	return time.Duration(l.openCount) * cmp.Or(l.serviceTime, HedgeDelay)
}

// OpenRequest is the result of BeginRequest.
type OpenRequest struct {
	sourceName string
	startTime  clock.Instant
	// queueLength counts the source's open requests at startTime, including this one.
	queueLength int
}

// SourceSelector spreads history requests over the members. The zero value is ready to use.
type SourceSelector struct {
	requestCount int
	backoffs     map[string]sourceBackoff
	loads        map[string]sourceLoad
}

// RankSources lists the sources for one request: followers, which are off the commit path; then
// non-leader voters; then those of both that failed recently; and last the leader.
func (s *SourceSelector) RankSources(now clock.Instant, topology Topology) []Source {
	s.requestCount++
	followers := slices.DeleteFunc(rotateLeft(topology.Followers, topology.hashName()),
		func(follower service.Endpoint) bool { return follower.Name == topology.Name })
	followers = takeFirst(s.moveFailedLast(now, followers), maxFollowerSources)
	voters, leader := topology.splitVoters(0)
	endpoints := slices.Concat(s.sortByBacklog(followers), s.sortByBacklog(voters))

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

// sortByBacklog returns a copy of endpoints with the shortest backlog first, and ties in rotation.
// Replies are consumed in log order. With equal numbers of open requests, those at a slow source
// would be so late that the others' replies filled the Reassembler, and the fast sources would be idle.
func (s *SourceSelector) sortByBacklog(endpoints []service.Endpoint) []service.Endpoint {
	sorted := rotateLeft(endpoints, s.requestCount)
	slices.SortStableFunc(sorted, func(a, b service.Endpoint) int {
		return cmp.Compare(s.loads[a.Name].estimateBacklog(), s.loads[b.Name].estimateBacklog())
	})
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
func (s *SourceSelector) BeginRequest(now clock.Instant, name string) OpenRequest {
	if s.loads == nil {
		s.loads = make(map[string]sourceLoad)
	}
	maps.DeleteFunc(s.loads, func(_ string, load sourceLoad) bool {
		return load.openCount == 0 && now.Sub(load.lastEndTime) > loadRetention
	})
	load := s.loads[name]
	load.openCount++
	s.loads[name] = load
	return OpenRequest{sourceName: name, startTime: now, queueLength: load.openCount}
}

// EndRequest records the end of request. Its duration counts only if hasBatches, because a refusal is fast.
func (s *SourceSelector) EndRequest(now clock.Instant, request OpenRequest, hasBatches bool) {
	load := s.loads[request.sourceName]
	load.openCount, load.lastEndTime = load.openCount-1, now
	if hasBatches {
		sample := now.Sub(request.startTime) / time.Duration(request.queueLength)
		load.serviceTime = (7*cmp.Or(load.serviceTime, sample) + sample) / 8
	}
	s.loads[request.sourceName] = load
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
