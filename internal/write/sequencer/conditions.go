package sequencer

import (
	"github.com/quorlog/quorlog/internal/base/clock"
)

// conditionError is a refusal of package condition, which needs a confirmation of the leadership.
type conditionError struct{ error }

func (e conditionError) Unwrap() error { return e.error }

// updateConditions reports whether the replicated state is current enough to order appends, and releases those that waited for it.
func (s *Sequencer) updateConditions() (isReady bool) {
	if s.GetConditionView == nil {
		return true
	}
	if !s.conditions.SetView(s.GetConditionView()) {
		return false
	}
	for first := s.awaitingState.GetFirst(); first != nil && first.requiredCommitIndex <= s.conditions.GetAppliedIndex(); first = s.awaitingState.GetFirst() {
		s.routeAttempt(s.unlinkAttempt(first))
	}
	// The rotation lets short lookups pass a long one.
	for range min(s.awaitingVersions.Len(), maxPolledLookups) {
		if first := s.awaitingVersions.GetFirst(); first == nil {
			break
		} else if first.versionLookup.IsDone() {
			s.routeAttempt(s.unlinkAttempt(first))
		} else {
			first.link.Remove()
			first.addTo(&s.awaitingVersions)
		}
	}
	return true
}

// startVersionLookup keeps a lookup that is in progress.
func (s *Sequencer) startVersionLookup(current *attempt) {
	if !current.versionLookup.IsDone() {
		return
	}
	if current.versionLookup = s.conditions.NewLookup(&current.Append); current.versionLookup != nil {
		s.StartVersionLookup(current.versionLookup)
	}
}

// getStatePollTime returns when to look at the replicated state again, or clock.Never if that needs an arrival or a commit first.
func (s *Sequencer) getStatePollTime(now clock.Instant, isReady bool) clock.Instant {
	if isReady && s.awaitingVersions.Len() > 0 {
		return now.Add(lookupPollInterval)
	}
	if first := s.awaitingState.GetFirst(); first != nil && first.requiredCommitIndex <= s.commitIndex || !isReady && len(s.pending.attempts) > 0 {
		return now.Add(statePollInterval)
	}
	return clock.Never
}

// claimAppend decides an attempt that is next in the log, after eventCount events of its batch. Unless that isClaimed, it is held or refused.
func (s *Sequencer) claimAppend(current *attempt, eventCount int) (isClaimed bool) {
	isExempt := s.GetConditionView == nil || s.conditions.IsExempt(current.Exemption)
	if !isExempt {
		if verdict := s.conditions.CheckAppend(&current.Append, s.endOffset, current.versionLookup); verdict.Err != nil {
			s.refuseAttempt(current, conditionError{verdict.Err})
			return false
		} else if verdict.NeedsLookup {
			s.startVersionLookup(current)
			current.addTo(&s.awaitingVersions)
			s.markHeld(current)
			return false
		} else if current.requiredCommitIndex = verdict.WaitIndex; verdict.WaitIndex != 0 {
			current.addTo(&s.awaitingState)
			s.markHeld(current)
			return false
		}
	}
	if err := s.claimKafkaSequences(&current.Append); err != nil {
		s.refuseAttempt(current, err)
		return false
	}
	if !isExempt {
		s.conditions.RecordAppend(s.lastIndex+1, eventCount)
	}
	return true
}
