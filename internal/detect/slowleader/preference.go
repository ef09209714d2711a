package slowleader

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/consensus/raft"
)

// Preferences has the operator's preference for each voter as the leader. Higher is better, and 0 is none.
type Preferences [raft.MaxVoters]int

// preferredTransfer is the leader's wait before it transfers to a more preferred voter.
type preferredTransfer struct {
	// isPending is true while candidate has been the best since startedAt.
	isPending  bool
	candidate  raft.VoterID
	startedAt  clock.Instant
	retryDelay time.Duration
}

// SetPreferences replaces the preferences. A leader is never slow for its delay beside a less preferred voter, because
// the operator has accepted that distance.
func (p *Policy) SetPreferences(preferences Preferences) { p.preferences = preferences }

// FindPreferredVoter returns the most preferred other voter that may take over and is not slow. It returns raft.NoVoter
// if none of those has a preference.
func (p *Policy) FindPreferredVoter(canSucceed func(raft.VoterID) bool) raft.VoterID {
	best, bestPreference := raft.NoVoter, 0
	for _, id := range p.peerIDs {
		if p.preferences[id] > bestPreference && p.hasReport(id) && canSucceed(id) &&
			p.findAlternative(id, func(raft.VoterID) bool { return true }).Cause == "" {
			best, bestPreference = id, p.preferences[id]
		}
	}
	return best
}

// DecidePreferredTransfer returns the voter to which the leader should now transfer, or raft.NoVoter. That voter is more
// preferred than the leader, and has been fit for minPreferredDuration.
func (p *Policy) DecidePreferredTransfer(canSucceed func(raft.VoterID) bool) raft.VoterID {
	t, candidate := &p.leading.preferred, p.FindPreferredVoter(canSucceed)
	switch {
	case candidate == raft.NoVoter || p.preferences[candidate] <= p.preferences[p.self] || p.GetHoldDown() > 0:
		t.isPending = false
	case !t.isPending || candidate != t.candidate:
		t.isPending, t.candidate, t.startedAt = true, candidate, p.now
	case p.now.Sub(t.startedAt) >= minPreferredDuration+t.retryDelay:
		// A transfer that fails delays appends.
		t.isPending, t.retryDelay = false, preferredRetryBackoff.GetDelay(t.retryDelay)
		return candidate
	}
	return raft.NoVoter
}
