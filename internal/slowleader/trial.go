package slowleader

import (
	"time"

	"github.com/quorlog/quorlog/internal/clock"
	"github.com/quorlog/quorlog/internal/raft"
)

const (
	trialDuration = 500 * time.Millisecond
	// trialResultWindow is the end of a trial, when a queue is longest.
	trialResultWindow = 200 * time.Millisecond
	// trialLoadFactor multiplies the bytes that the leader commits. It also covers the replies to
	// gateways, so a link as large as a saturated leader's fails the trial.
	trialLoadFactor = 1.5
)

// trial is a period in which a candidate sends each voter as much as a leader would. An idle voter
// always looks better than an overloaded leader, and only this shows whether it would stay so.
type trial struct {
	id uint64
	// bytesPerSecond applies to each voter. It is 0 once the trial has ended.
	bytesPerSecond   uint64
	paddedAt, endsAt clock.Instant
	// completedID and delay are the result of the last trial that has ended.
	completedID uint64
	delay       time.Duration
}

func (p *Policy) startTrial(request *Probe) {
	if t := &p.trial; request.TrialID != t.id {
		t.id, t.bytesPerSecond, t.paddedAt, t.endsAt = request.TrialID, request.TrialBytesPerSecond, p.now, p.now.Add(trialDuration)
	}
}

// tickTrial returns the padding that is due, and whether a trial has been running since the last tick.
func (p *Policy) tickTrial() (paddingBytes int, isRunning bool) {
	t := &p.trial
	if t.bytesPerSecond == 0 {
		return 0, false
	}
	if p.now >= t.endsAt {
		t.bytesPerSecond, t.completedID = 0, t.id
		t.delay = getMajorityValue(append([]raft.VoterID(nil), p.peerIDs...), func(id raft.VoterID) time.Duration {
			return p.peers[id].getDelay(p.now, trialResultWindow)
		})
		return 0, true
	}
	dueBytes := float64(t.bytesPerSecond) * p.now.Sub(t.paddedAt).Seconds()
	t.paddedAt = p.now
	return int(min(dueBytes, MaxPaddingBytes)), true
}
