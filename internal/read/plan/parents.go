package feedplan

import (
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/phi"
	"github.com/quorlog/quorlog/internal/base/service"
)

// Subscription is one connection to a source. Its ID is never reused, and 0 means none.
type Subscription struct {
	ID     uint64
	Source service.Endpoint
}

// Progress is a member's position in the log.
type Progress struct {
	// CommitIndex is the highest index that the leader has stated to be committed.
	LogPositionIndex, CommitIndex event.Index
	// ConfirmTime is when the leader last answered a confirmation.
	ConfirmTime clock.Instant
	// HasUnreadFrames is true while bytes of the parent wait in the member's socket.
	HasUnreadFrames bool
}

// Selection is the set of connections that must be open.
type Selection struct {
	Parent, Candidate Subscription
	// Watches only report the log positions of their sources.
	Watches []Subscription
	// MustConfirm asks for an early confirmation by the leader.
	MustConfirm bool
	// Deadline is the latest time for the next call of SelectSubscriptions.
	Deadline clock.Instant
}

// ParentSelector chooses the feed's source. It watches the log positions of the best alternatives, and times
// how long the parent takes to deliver what they have. When phi of that lag is high, a candidate
// streams beside the parent, and replaces it only by delivering first. See journal/decisions/parent-selection.md.
type ParentSelector struct {
	// alternatives is the ranking, which includes the parent unless that has left it.
	alternatives []*alternative
	// departed keeps the probation of sources that have left the ranking, as one does in each long pause.
	departed         []*alternative
	parent           parent
	candidate        candidate
	lastID           uint64
	logPositionIndex event.Index

	// lagModel is fitted to the lag behind the watched sources, and connectModel to the time to a watch's first report.
	lagModel, connectModel phi.Model
	hedgeBudget            phi.HedgeBudget
	budgetTime             clock.Instant
	trialExtension         time.Duration

	// commitLag is the lag behind the leader. reconfirmTime, unless clock.Never, is when the leader
	// answered after that lag had timed out: it runs, so its pause is not why the others lack the batch.
	commitLag     lagMeter
	reconfirmTime clock.Instant
	// isSearching is true while the member watches all its sources.
	isSearching bool
	// deadline is that of the latest Selection.
	deadline clock.Instant
}

type parent struct {
	Subscription
	// lagTolerance is followerLagTolerance or 0.
	lagTolerance time.Duration
	frameTime    clock.Instant
	// isIdle is true if the latest frame had no batches.
	isIdle bool
}

type candidate struct {
	Subscription
	lagTolerance time.Duration
	// requiredIndex is what the candidate must reach. If isHedge, it must do so before the parent.
	requiredIndex event.Index
	isHedge       bool
	startTime     clock.Instant
}

// NewParentSelector returns a ParentSelector without a parent.
func NewParentSelector() *ParentSelector {
	return &ParentSelector{lagModel: phi.NewModel(parentLagBounds), connectModel: phi.NewModel(connectBounds), reconfirmTime: clock.Never, deadline: clock.Never}
}

// SelectSubscriptions applies timeouts, and chooses the candidate and the watches.
func (s *ParentSelector) SelectSubscriptions(now clock.Instant, topology Topology, progress Progress) Selection {
	if clock.MeasurePause(now, s.deadline) > 0 {
		s.restartTiming(now)
	}
	s.deadline = clock.Never
	s.updateRanking(now, topology)
	s.observeLogPosition(now, progress.LogPositionIndex)
	s.commitLag.observeTarget(now, progress.CommitIndex)
	for _, source := range s.alternatives {
		if s.hasElapsed(now, source.getWatchDeadline()) {
			source.recordFailure(now)
		}
	}
	if s.candidate.ID != 0 && s.hasElapsed(now, s.getCandidateDeadline()) {
		if s.parent.ID == 0 || s.parent.frameTime < s.candidate.startTime && s.candidate.isHedge {
			s.trialExtension = trialBackoff.GetDelay(s.trialExtension)
		}
		s.ObserveFailure(now, s.candidate.ID)
	}
	s.hasElapsed(now, s.getToleranceDeadline()) // The lag timeouts shorten then.
	commitDeadline := s.commitLag.getDeadline(s.getLagTimeout(now) + commitLagTolerance)
	if progress.ConfirmTime < commitDeadline {
		s.reconfirmTime = clock.Never
	} else {
		s.reconfirmTime = min(s.reconfirmTime, progress.ConfirmTime)
	}
	isBehindLeader := s.hasElapsed(now, commitDeadline)
	if progress.HasUnreadFrames && s.parent.ID != 0 {
		// The member itself is late. Another feed or watch would only take more of its CPU time, and of its sources' links.
		s.deadline = min(s.deadline, now.Add(unreadRecheckInterval))
	} else {
		if s.candidate.ID == 0 {
			s.chooseCandidate(now, topology)
		}
		s.isSearching = isBehindLeader || s.hasElapsed(now, s.getSilenceDeadline()) ||
			s.parent.ID == 0 && slices.ContainsFunc(s.alternatives, func(source *alternative) bool { return source.retryDelay > 0 })
	}
	watches := s.chooseWatches(now, topology.Role)
	return Selection{
		Parent: s.parent.Subscription, Candidate: s.candidate.Subscription, Watches: watches,
		MustConfirm: isBehindLeader && s.reconfirmTime == clock.Never, Deadline: s.deadline,
	}
}

// hasElapsed reports whether dueTime has come. If not, the Selection's deadline is no later than it.
func (s *ParentSelector) hasElapsed(now, dueTime clock.Instant) bool {
	if now < dueTime {
		s.deadline = min(s.deadline, dueTime)
	}
	return now >= dueTime
}

// restartTiming follows a pause of this process, during which frames waited in its sockets.
func (s *ParentSelector) restartTiming(now clock.Instant) {
	s.parent.frameTime, s.candidate.startTime = now, now
	s.commitLag.restartTiming(now)
	for _, source := range s.alternatives {
		source.contactTime = now
		source.memberLag.restartTiming(now)
		source.sourceLag.restartTiming(now)
	}
}

func (s *ParentSelector) updateRanking(now clock.Instant, topology Topology) {
	known := slices.Concat(s.alternatives, s.departed)
	s.alternatives = s.alternatives[:0]
	for _, endpoint := range topology.RankParents() {
		var source *alternative
		if index := slices.IndexFunc(known, func(source *alternative) bool { return source.Endpoint == endpoint }); index >= 0 {
			source = known[index]
			known = slices.Delete(known, index, index+1)
		} else {
			source = &alternative{Endpoint: endpoint}
		}
		if source.isLeader = endpoint.Name == topology.Leader; source.isLeader {
			source.watch = watch{}
		}
		s.alternatives = append(s.alternatives, source)
	}
	s.departed = slices.DeleteFunc(known, func(source *alternative) bool {
		source.watch = watch{}
		return source.probation == 0 || now.Sub(source.faultTime) >= probationRetention
	})
}

func (s *ParentSelector) findAlternative(endpoint service.Endpoint) *alternative {
	return s.findFirst(func(source *alternative) bool { return source.Endpoint == endpoint })
}

// findFirst returns the best-ranked source that satisfies isMatch, or nil.
func (s *ParentSelector) findFirst(isMatch func(*alternative) bool) *alternative {
	if index := slices.IndexFunc(s.alternatives, isMatch); index >= 0 {
		return s.alternatives[index]
	}
	return nil
}

// getLagTolerance returns 0 for a silent parent. One that waits for its own parent sends an idle notice.
func (s *ParentSelector) getLagTolerance(now clock.Instant) time.Duration {
	if now >= s.getToleranceDeadline() {
		return 0
	}
	return s.parent.lagTolerance
}

func (s *ParentSelector) getLagTimeout(now clock.Instant) time.Duration {
	return s.lagModel.GetTimeout() + s.getLagTolerance(now)
}

// getToleranceDeadline is no later than getSilenceDeadline.
func (s *ParentSelector) getToleranceDeadline() clock.Instant {
	if s.parent.lagTolerance == 0 {
		return s.getSilenceDeadline()
	}
	return s.getNoticeDeadline(s.lagModel.GetTimeout() / 2)
}

func (s *ParentSelector) getSilenceDeadline() clock.Instant {
	return s.getNoticeDeadline(s.lagModel.GetTimeout())
}

// getNoticeDeadline returns when the parent's idle notice is late by delay, or clock.Never if it owes none.
func (s *ParentSelector) getNoticeDeadline(delay time.Duration) clock.Instant {
	if s.parent.ID == 0 || s.parent.isIdle {
		return clock.Never
	}
	return s.parent.frameTime.Add(IdleNoticeDelay + delay)
}

// getCandidateDeadline allows for two connections: the feed, and the proof of its history.
func (s *ParentSelector) getCandidateDeadline() clock.Instant {
	return s.candidate.startTime.Add(2*s.connectModel.GetTimeout() + s.trialExtension)
}

func (s *ParentSelector) observeLogPosition(now clock.Instant, logPositionIndex event.Index) {
	s.logPositionIndex = max(s.logPositionIndex, logPositionIndex)
	s.commitLag.observeProgress(now, s.logPositionIndex)
	for _, source := range s.alternatives {
		if source.watchID == 0 {
			continue
		}
		if lag, hasReached := source.memberLag.observeProgress(now, s.logPositionIndex); hasReached {
			s.lagModel.Observe(lag)
		}
		if source.hasReported {
			source.sourceLag.observeTarget(now, s.logPositionIndex)
		}
	}
}

// ObserveFrame records that the source of subscription id has sourceIndex, as shown by batches or by a
// report of its position, and that the member then had logPositionIndex. It returns true if
// SelectSubscriptions must be called before its deadline.
func (s *ParentSelector) ObserveFrame(now clock.Instant, id uint64, sourceIndex, logPositionIndex event.Index, hasBatches bool) (mustSelect bool) {
	s.observeLogPosition(now, logPositionIndex)
	if id == s.candidate.ID && sourceIndex >= s.candidate.requiredIndex && (!s.candidate.isHedge || s.logPositionIndex >= s.candidate.requiredIndex) {
		s.promoteCandidate(now)
		mustSelect = true
	}
	if id != s.parent.ID {
		return s.observeReport(now, id, sourceIndex)
	}
	if s.candidate.isHedge && sourceIndex >= s.candidate.requiredIndex {
		s.candidate, s.trialExtension, mustSelect = candidate{}, 0, true
	}
	if now.Sub(s.budgetTime) >= budgetInterval {
		s.budgetTime = now
		s.hedgeBudget.RecordRequest()
	}
	mustSelect = mustSelect || now >= s.getSilenceDeadline()
	s.parent.frameTime, s.parent.isIdle = now, !hasBatches
	return mustSelect || s.getToleranceDeadline() < s.deadline
}

func (s *ParentSelector) observeReport(now clock.Instant, id uint64, sourceIndex event.Index) (mustSelect bool) {
	source := s.findFirst(func(source *alternative) bool { return source.watchID == id })
	if source == nil {
		return false
	}
	isFirst, wasCurrent := !source.hasReported, source.isCurrent(now)
	if isFirst {
		s.connectModel.Observe(now.Sub(source.contactTime))
		source.sourceLag.observeTarget(now, s.logPositionIndex)
	}
	if source.observeReport(now, sourceIndex); !isFirst && sourceIndex <= s.logPositionIndex && source.isPunctual {
		s.lagModel.Observe(0)
	}
	lagDeadline := source.memberLag.getDeadline(s.getLagTimeout(now))
	return isFirst || source.isCurrent(now) != wasCurrent || s.candidate.ID == 0 && lagDeadline < s.deadline
}

func (s *ParentSelector) promoteCandidate(now clock.Instant) {
	if former := s.findAlternative(s.parent.Source); former != nil && s.candidate.isHedge {
		former.extendProbation(now)
	}
	if source := s.findAlternative(s.candidate.Source); source != nil {
		source.retryDelay = 0
	}
	s.parent = parent{Subscription: s.candidate.Subscription, lagTolerance: s.candidate.lagTolerance, frameTime: now}
	s.candidate, s.trialExtension = candidate{}, 0
	// The lag so far is not the new parent's.
	s.commitLag.restartTiming(now)
	for _, source := range s.alternatives {
		source.memberLag.restartTiming(now)
	}
}

// ObserveFailure records the end of subscription or watch id. Call SelectSubscriptions afterwards.
func (s *ParentSelector) ObserveFailure(now clock.Instant, id uint64) {
	source := s.findFirst(func(source *alternative) bool { return source.watchID == id })
	switch id {
	case s.parent.ID:
		source, s.parent, s.candidate.isHedge = s.findAlternative(s.parent.Source), parent{}, false
	case s.candidate.ID:
		source, s.candidate = s.findAlternative(s.candidate.Source), candidate{}
	}
	if source == nil {
		return
	}
	if source.watchID != id {
		source.extendProbation(now)
	}
	source.recordFailure(now)
}
