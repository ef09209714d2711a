package slowleader

import (
	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/consensus/raft"
)

// Preferences has the operator's preference for each voter as the leader. Higher is better, and 0 is none.
type Preferences [raft.MaxVoters]int

// fitPeriod is the time in which a more preferred voter could have taken over. It is over at endsAt.
type fitPeriod struct{ startedAt, endsAt clock.Instant }

// SetPreferences replaces the preferences.
func (p *Policy) SetPreferences(preferences Preferences) { p.preferences = preferences }

// isDelayAccepted reports whether the delay of the slow voter counts as a distance that the operator has accepted by
// preferring it. A delay that no distance explains does not, nor that of a leader which cannot carry its load.
func (p *Policy) isDelayAccepted(c Comparison) bool {
	isOverloaded := c.Slow == p.self && p.leading != nil && p.now < p.leading.overloadEndsAt
	return p.preferences[c.Slow] > p.preferences[c.Alternative] && !isOverloaded && c.slow.delay <= c.alternative.getDelayLimit()+maxAcceptedDelay
}

// isFit reports whether the other voter id may take over and is not slow.
func (p *Policy) isFit(id raft.VoterID, canSucceed func(raft.VoterID) bool) bool {
	return p.hasReport(id) && canSucceed(id) && p.findAlternative(id, func(raft.VoterID) bool { return true }).Cause == ""
}

// FindPreferredVoter returns the most preferred other voter that may take over and is not slow. It returns raft.NoVoter
// if none of those has a preference.
func (p *Policy) FindPreferredVoter(canSucceed func(raft.VoterID) bool) raft.VoterID {
	best, bestPreference := raft.NoVoter, 0
	for _, id := range p.peerIDs {
		if p.preferences[id] > bestPreference && p.isFit(id, canSucceed) {
			best, bestPreference = id, p.preferences[id]
		}
	}
	return best
}

// DecidePreferredTransfer returns the voter to which the leader should now transfer, or raft.NoVoter. That voter is more
// preferred than the leader, and has been fit for minPreferredDuration and its return delay.
func (p *Policy) DecidePreferredTransfer(canSucceed func(raft.VoterID) bool) raft.VoterID {
	var isDue [raft.MaxVoters]bool
	for _, id := range p.peerIDs {
		if p.preferences[id] <= p.preferences[p.self] || p.isHeldDown(id) || !p.isFit(id, canSucceed) {
			continue
		}
		period := &p.leading.fitPeriods[id]
		if p.now >= period.endsAt {
			period.startedAt = p.now
		}
		period.endsAt = p.now.Add(maxReportAge)
		isDue[id] = p.now.Sub(period.startedAt) >= minPreferredDuration+p.history.getReturnDelay(p.now, id)
	}
	successor := p.FindPreferredVoter(func(id raft.VoterID) bool { return isDue[id] })
	if successor != raft.NoVoter {
		// A transfer that fails delays appends, so all candidates start again.
		clear(p.leading.fitPeriods[:])
		p.history.recordAttempt(p.now, successor)
	}
	return successor
}
