package slowleader

import (
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/consensus/raft"
)

// loadTest is a period in which a candidate sends each voter as much as a leader would. An idle voter
// always looks better than an overloaded leader, and only this shows whether it would stay so.
type loadTest struct {
	id     uint64
	leader raft.VoterID
	// bytesPerSecond applies to each voter but the leader. It is 0 once the load test has ended.
	bytesPerSecond   float64
	paddedAt, endsAt clock.Instant
}

// startLoadTest gives the leader's share of the padding to the others. On a saturated link it would delay the result.
func (p *Policy) startLoadTest(request *Probe) {
	if peerCount := float64(len(p.peerIDs)); request.LoadTestID != p.loadTest.id && peerCount > 1 {
		p.loadTest = loadTest{
			id: request.LoadTestID, leader: request.From, bytesPerSecond: float64(request.LoadTestBytesPerSecond) * peerCount / (peerCount - 1),
			paddedAt: p.now, endsAt: p.now.Add(loadTestDuration),
		}
	}
}

// tickLoadTest returns the padding that is due, which is positive while a load test runs.
func (p *Policy) tickLoadTest() (paddingBytes int) {
	t := &p.loadTest
	if t.bytesPerSecond == 0 {
		return 0
	}
	if p.now >= t.endsAt {
		p.finishLoadTest()
		return 0
	}
	dueBytes := t.bytesPerSecond * p.now.Sub(t.paddedAt).Seconds()
	t.paddedAt = p.now
	return int(min(1+dueBytes, MaxPaddingBytes))
}

func (p *Policy) finishLoadTest() {
	result := p.newUrgentProbe(p.loadTest.leader)
	result.LoadTestID = p.loadTest.id
	result.LoadTestDelay = getMajorityValue(slices.Clone(p.peerIDs), func(id raft.VoterID) time.Duration {
		if id == p.loadTest.leader {
			return maxDuration
		}
		return p.peers[id].getDelay(p.now, loadTestResultWindow)
	})
	p.probes, p.loadTest.bytesPerSecond = append(p.probes, result), 0
}
