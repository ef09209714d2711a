package feedplan

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/service"
)

// Source is a member to fetch cold batches from.
type Source struct {
	service.Endpoint
	IsLeader bool
}

type sourceBackoff struct {
	duration time.Duration
	endTime  clock.Instant
	// isUnreachable is true if the source sent no frame in its last attempt. It outlasts endTime.
	isUnreachable bool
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
	return time.Duration(l.openCount) * cmp.Or(l.serviceTime, unmeasuredServiceTime)
}

// OpenRequest is the result of BeginRequest.
type OpenRequest struct {
	sourceName string
	startTime  clock.Instant
	// queueLength counts the source's open requests at startTime, including this one.
	queueLength int
}

// SourceSelector spreads fetch requests over the members. The zero value is ready to use.
type SourceSelector struct {
	requestCount int
	backoffs     map[string]sourceBackoff
	loads        map[string]sourceLoad
}

// RankSources lists the sources for one request: followers, which are off the commit path; then
// non-leader voters; then those of both that failed recently; and then the leader. Within a role, the own zone is first.
// A source that is unreachable follows the leader until its backoff ends, because every request would otherwise wait for it.
func (s *SourceSelector) RankSources(now clock.Instant, topology Topology) []Source {
	s.requestCount++
	followers, failedFollowers := s.splitFailed(now, topology.listOtherFollowers())
	followers = takeFirst(followers, maxFollowerSources)
	failedFollowers = takeFirst(failedFollowers, maxFollowerSources-len(followers))
	voters, leader := topology.splitVoters(0)
	// Failed sources are removed before the rotation, or the next source would get their turns too.
	voters, failedVoters := s.splitFailed(now, voters)
	endpoints := slices.Concat(s.sortWithinZones(followers, topology.ZoneFollowers), s.sortWithinZones(voters, topology.ZoneVoters),
		s.sortByBacklog(failedFollowers), s.sortByBacklog(failedVoters), leader)
	sources := make([]Source, 0, len(endpoints))
	var unreachable []Source
	for i, endpoint := range endpoints {
		source := Source{Endpoint: endpoint, IsLeader: i >= len(endpoints)-len(leader)}
		if !source.IsLeader && s.HasFailed(now, source.Name) && s.isUnreachable(source.Name) {
			unreachable = append(unreachable, source)
		} else {
			sources = append(sources, source)
		}
	}
	return append(sources, unreachable...)
}

// RankRole lists all other voters or followers in rotation; then those that failed recently; and last the leader.
func (s *SourceSelector) RankRole(now clock.Instant, topology Topology, role service.Role) []service.Endpoint {
	s.requestCount++
	members, leader := topology.splitVoters(topology.hashName())
	if role == service.RoleFollower {
		members, leader = topology.listOtherFollowers(), nil
	}
	healthy, failed := s.splitFailed(now, members)
	return slices.Concat(s.sortByBacklog(healthy), s.sortByBacklog(failed), leader)
}

// sortWithinZones is sortByBacklog with the members of the own zone first.
func (s *SourceSelector) sortWithinZones(endpoints, zoneMembers []service.Endpoint) []service.Endpoint {
	local, remote := splitByZone(endpoints, zoneMembers)
	return append(s.sortByBacklog(local), s.sortByBacklog(remote)...)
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

func (s *SourceSelector) splitFailed(now clock.Instant, endpoints []service.Endpoint) (healthy, failed []service.Endpoint) {
	healthy = make([]service.Endpoint, 0, len(endpoints))
	for _, endpoint := range endpoints {
		if s.HasFailed(now, endpoint.Name) {
			failed = append(failed, endpoint)
		} else {
			healthy = append(healthy, endpoint)
		}
	}
	return healthy, failed
}

// HasFailed reports whether a source failed recently.
func (s *SourceSelector) HasFailed(now clock.Instant, name string) bool {
	return now < s.backoffs[name].endTime
}

func (s *SourceSelector) isUnreachable(name string) bool { return s.backoffs[name].isUnreachable }

// IsSilenceExpected reports whether a request should go on to next without a full timeout for silent.
// Unreachable sources whose backoffs have ended are tried together, and so share one timeout.
func (s *SourceSelector) IsSilenceExpected(now clock.Instant, silent, next string) bool {
	return s.HasFailed(now, silent) || s.isUnreachable(silent) && s.isUnreachable(next)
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

// ObserveFailure records that a source refused the connection, was late or lacked the batches.
// Concurrent requests that fail together count once.
func (s *SourceSelector) ObserveFailure(now clock.Instant, name string) {
	if s.HasFailed(now, name) {
		return
	}
	if s.backoffs == nil {
		s.backoffs = make(map[string]sourceBackoff)
	}
	maps.DeleteFunc(s.backoffs, func(_ string, previous sourceBackoff) bool { return now.Sub(previous.endTime) > backoffRetention })
	duration := failedSourceBackoff.GetDelay(s.backoffs[name].duration)
	s.backoffs[name] = sourceBackoff{duration: duration, endTime: now.Add(duration)}
}

// ObserveUnreachable is ObserveFailure for a source whose last FetchWait was IsUnreachable.
func (s *SourceSelector) ObserveUnreachable(now clock.Instant, name string) {
	s.ObserveFailure(now, name)
	backoff := s.backoffs[name]
	backoff.isUnreachable = true
	s.backoffs[name] = backoff
}

// ObserveSuccess records that a source returned batches.
func (s *SourceSelector) ObserveSuccess(name string) { delete(s.backoffs, name) }
