package slowleader

import (
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/consensus/raft"
)

// trial is a period in which a candidate sends each voter as much as a leader would. An idle voter
// always looks better than an overloaded leader, and only this shows whether it would stay so.
type trial struct {
	id     uint64
	leader raft.VoterID
	// bytesPerSecond applies to each voter but the leader. It is 0 once the trial has ended.
	bytesPerSecond   float64
	paddedAt, endsAt clock.Instant
}

// startTrial gives the leader's share of the padding to the others. On a saturated link it would delay the result.
func (p *Policy) startTrial(request *Probe) {
	if peerCount := float64(len(p.peerIDs)); request.TrialID != p.trial.id && peerCount > 1 {
		p.trial = trial{
			id: request.TrialID, leader: request.From, bytesPerSecond: float64(request.TrialBytesPerSecond) * peerCount / (peerCount - 1),
			paddedAt: p.now, endsAt: p.now.Add(trialDuration),
		}
	}
}

// tickTrial returns the padding that is due, which is positive while a trial runs.
func (p *Policy) tickTrial() (paddingBytes int) {
	t := &p.trial
	if t.bytesPerSecond == 0 {
		return 0
	}
	if p.now >= t.endsAt {
		p.finishTrial()
		return 0
	}
	dueBytes := t.bytesPerSecond * p.now.Sub(t.paddedAt).Seconds()
	t.paddedAt = p.now
	return int(min(1+dueBytes, MaxPaddingBytes))
}

func (p *Policy) finishTrial() {
	result := p.newUrgentProbe(p.trial.leader)
	result.TrialID = p.trial.id
	result.TrialDelay = getMajorityValue(slices.Clone(p.peerIDs), func(id raft.VoterID) time.Duration {
		if id == p.trial.leader {
			return maxDuration
		}
		return p.peers[id].getDelay(p.now, trialResultWindow)
	})
	p.probes, p.trial.bytesPerSecond = append(p.probes, result), 0
}
