package feedplan

import (
	"cmp"
	"slices"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

func (s *ParentSelector) chooseCandidate(now clock.Instant, topology Topology) {
	var source *alternative
	next := candidate{requiredIndex: s.logPositionIndex, startTime: now}
	if s.parent.ID == 0 {
		source, next.requiredIndex = s.findFirstParent(now), max(s.logPositionIndex, s.commitLag.latest.index)
	} else if source, next.requiredIndex = s.findHedge(now); source != nil {
		next.isHedge = true
	} else {
		source, next.requiredIndex = s.findBetterRanked(now), s.logPositionIndex
	}
	if source == nil {
		return
	}
	if slices.Contains(topology.Followers, source.Endpoint) {
		next.lagTolerance = followerLagTolerance
	}
	s.lastID++
	next.Subscription = Subscription{ID: s.lastID, Source: source.Endpoint}
	s.candidate, s.deadline = next, min(s.deadline, now.Add(s.connectModel.GetTimeout()))
}

// findFirstParent prefers a source that is known to be current to one that has not answered yet.
// It returns the leader only while the latest attempt at every other source has failed.
func (s *ParentSelector) findFirstParent(now clock.Instant) *alternative {
	isCurrent := func(source *alternative) bool {
		return !source.isLeader && source.isCurrent(now) && source.getReportedIndex() >= s.commitLag.latest.index
	}
	return cmp.Or(
		s.findFirst(isCurrent),
		s.findFirst(func(source *alternative) bool {
			return !source.isLeader && source.isCurrent(now) && source.retryDelay == 0
		}),
		s.findFirst(func(source *alternative) bool { return source.retryDelay == 0 }),
		s.findFirst(func(source *alternative) bool { return source.isLeader && s.hasElapsed(now, source.retryTime) }),
	)
}

// findHedge returns a source that has what the parent is late with, and the index for which they compete.
func (s *ParentSelector) findHedge(now clock.Instant) (source *alternative, requiredIndex event.Index) {
	// overdue is the oldest index that the parent owes. A silent parent owes at least a report of the log position.
	overdue := lagTarget{index: s.logPositionIndex, time: s.parent.frameTime.Add(IdleNoticeDelay)}
	isLate := s.hasElapsed(now, s.getSilenceDeadline())
	for _, watched := range s.alternatives {
		if s.hasElapsed(now, watched.memberLag.getDeadline(s.getLagTimeout(now))) && (!isLate || watched.memberLag.pending.time < overdue.time) {
			overdue, isLate = watched.memberLag.pending, true
		}
	}
	if isLate {
		source = s.findFirst(func(source *alternative) bool {
			return source.hasReported && source.getReportedIndex() >= overdue.index
		})
	}
	if source != nil {
		if !s.hedgeBudget.TryHedge(&s.lagModel, now.Sub(overdue.time)-s.getLagTolerance(now)) && now.Sub(s.parent.frameTime) < failedSilence {
			s.deadline = min(s.deadline, now.Add(budgetInterval))
			return nil, 0
		}
		return source, source.getReportedIndex()
	}
	if s.reconfirmTime != clock.Never && s.hasElapsed(now, s.reconfirmTime.Add(2*s.connectModel.GetTimeout())) {
		source = s.findFirst(func(source *alternative) bool {
			return source.isLeader && source.Endpoint != s.parent.Source && s.hasElapsed(now, source.retryTime)
		})
	}
	return source, s.commitLag.latest.index
}

// findBetterRanked returns the source that restores the tree's shape, once that source has passed its probation.
func (s *ParentSelector) findBetterRanked(now clock.Instant) *alternative {
	for _, source := range s.alternatives {
		switch {
		case source.Endpoint == s.parent.Source:
			return nil
		case source.isCurrent(now):
			if s.hasElapsed(now, source.punctualTime.Add(source.probation)) {
				return source
			}
		case source.watchID != 0 && !source.hasReported && source.retryDelay == 0 && source.probation == 0:
			// Otherwise the member would move twice whenever a worse source answers first.
			if !s.hasElapsed(now, source.contactTime.Add(s.connectModel.GetTimeout())) {
				return nil
			}
		}
	}
	return nil
}

// chooseWatches watches the sources that rank above the parent, and further ones until enough
// are current. If isSearching, it watches all. The leader is never watched.
func (s *ParentSelector) chooseWatches(now clock.Instant, role service.Role) (watches []Subscription) {
	missingCount := followerWatchCount
	if role == service.RoleGateway {
		missingCount = gatewayWatchCount
	}
	feeding := cmp.Or(s.parent.Source, s.candidate.Source)
	usedHosts, isBetterRanked := []string{feeding.GetHost()}, true
	for i, source := range s.alternatives {
		isBetterRanked = isBetterRanked && source.Endpoint != feeding
		// Members of one host fail together, so other hosts are preferred.
		hasNewHost := func(other *alternative) bool { return !other.isLeader && !slices.Contains(usedHosts, other.GetHost()) }
		isNeeded := missingCount > 0 && (hasNewHost(source) || !slices.ContainsFunc(s.alternatives[i+1:], hasNewHost))
		if source.isLeader || source.Endpoint == feeding || !isNeeded && !isBetterRanked && !s.isSearching {
			source.watch = watch{}
			continue
		}
		if source.watchID == 0 {
			if !s.hasElapsed(now, source.retryTime) {
				continue
			}
			s.lastID++
			source.watch = watch{watchID: s.lastID, contactTime: now, memberLag: lagMeter{reachedIndex: s.logPositionIndex}}
		}
		watches = append(watches, Subscription{ID: source.watchID, Source: source.Endpoint})
		s.deadline = min(s.deadline, source.getWatchDeadline())
		isConnecting := !source.hasReported && source.retryDelay == 0 && !s.hasElapsed(now, source.contactTime.Add(s.connectModel.GetTimeout()))
		if isConnecting || source.isCurrent(now) && !isBetterRanked {
			missingCount, usedHosts = missingCount-1, append(usedHosts, source.GetHost())
		}
	}
	return watches
}
