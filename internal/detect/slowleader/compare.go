package slowleader

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/consensus/raft"
)

// quorumMetrics describes one voter. Each field is the worst value that a majority of all voters have
// measured on their paths to it. That is also the best value with which it can reach a majority.
type quorumMetrics struct {
	delay, timeout, pauseDuration time.Duration
	lossRatio                     float64
}

// getDelayLimit returns the delay above which another voter is measurably slower. Jitter raises it.
func (s quorumMetrics) getDelayLimit() time.Duration { return s.delay + s.timeout }

// getQuorumMetrics counts a voter without a recent report as having measured unreported.
func (p *Policy) getQuorumMetrics(id raft.VoterID, unreported Link) quorumMetrics {
	var linkArray [raft.MaxVoters]Link
	links := linkArray[:0]
	for observer := range raft.VoterID(p.voterCount) {
		if observer == id {
			continue
		}
		link := unreported
		if p.hasReport(observer) {
			link = p.getLinks(observer)[id]
			if p.hasReport(id) {
				link.LossRatio = max(link.LossRatio, p.getLinks(id)[observer].LossRatio)
			}
		}
		links = append(links, link)
	}
	return quorumMetrics{
		delay:         getMajorityValue(links, func(link Link) time.Duration { return link.Delay }),
		timeout:       getMajorityValue(links, func(link Link) time.Duration { return link.Timeout }),
		pauseDuration: getMajorityValue(links, func(link Link) time.Duration { return link.PauseDuration }),
		lossRatio:     getMajorityValue(links, func(link Link) float64 { return link.LossRatio }),
	}
}

// getMajorityValue returns the highest value that a majority of all voters reach. It has one of
// elements for each voter but one, and reorders them.
func getMajorityValue[Element any, Value cmp.Ordered](elements []Element, getValue func(Element) Value) Value {
	slices.SortFunc(elements, func(a, b Element) int { return cmp.Compare(getValue(b), getValue(a)) })
	return getValue(elements[(len(elements)+1)/2])
}

func (p *Policy) hasReport(id raft.VoterID) bool {
	return id == p.self || p.now < p.peers[id].reportExpiresAt
}

func (p *Policy) getLinks(observer raft.VoterID) *[raft.MaxVoters]Link {
	if observer == p.self {
		return &p.links
	}
	return &p.peers[observer].report.Links
}

// Comparison is the evidence that a voter is slower than Alternative.
type Comparison struct {
	// Cause is empty if it is not measurably slower.
	Cause             service.SlowCause
	Slow, Alternative raft.VoterID
	slow, alternative quorumMetrics
}

// compareVoters gives slow the benefit of every missing report, and alternative none.
func (p *Policy) compareVoters(slow, alternative raft.VoterID) Comparison {
	if slow == alternative || !p.hasReport(alternative) {
		return Comparison{}
	}
	own := p.getQuorumMetrics(slow, Link{})
	other := p.getQuorumMetrics(alternative, Link{Delay: maxDuration, PauseDuration: maxDuration, LossRatio: 1})
	comparison := Comparison{Slow: slow, Alternative: alternative, slow: own, alternative: other}
	hasMorePauses := own.pauseDuration >= max(minPauseDuration, pauseFactor*other.pauseDuration)
	isOwnLeadership := slow == p.self && p.leading != nil
	switch {
	case other.delay > own.getDelayLimit(), other.lossRatio >= max(minLossRatio, lossFactor*own.lossRatio),
		other.pauseDuration >= max(minPauseDuration, lossFactor*own.pauseDuration):
		// The alternative is worse in another respect.
	case hasMorePauses && isOwnLeadership && p.leading.isPausing(p.now):
		comparison.Cause = service.SlowPauses
	case own.lossRatio >= minLossRatio && lossFactor*p.sumPackets(comparison).getLossRatio() > own.lossRatio:
		// Loss that both share delays and silences the busier voter more, because it waits for more retransmissions.
	case hasMorePauses && !isOwnLeadership:
		comparison.Cause = service.SlowPauses
	case own.delay > other.getDelayLimit() && !p.isDelayAccepted(comparison):
		comparison.Cause = service.SlowDelay
	case own.lossRatio >= max(minLossRatio, lossFactor*other.lossRatio):
		comparison.Cause = service.SlowPacketLoss
	}
	return comparison
}

// findAlternative compares slow with the best of the voters that are measurably better and eligible: the one
// with the fewest failed attempts, then the highest preference, and then the lowest delay.
func (p *Policy) findAlternative(slow raft.VoterID, isEligible func(raft.VoterID) bool) (best Comparison) {
	var bestRank [3]int64
	for id := range raft.VoterID(p.voterCount) {
		comparison := p.compareVoters(slow, id)
		if comparison.Cause == "" || !isEligible(id) {
			continue
		}
		attemptCount, preference := 0, 0
		if p.leading != nil {
			attemptCount = p.leading.attemptCounts[id]
		}
		if p.history.getReturnDelay(p.now, id) == 0 {
			preference = p.preferences[id]
		}
		rank := [...]int64{int64(attemptCount), -int64(preference), int64(comparison.alternative.delay)}
		if best.Cause == "" || slices.Compare(rank[:], bestRank[:]) < 0 {
			best, bestRank = comparison, rank
		}
	}
	return best
}

// sumPackets adds up the paths between the alternative and the voters other than the slow one.
func (p *Policy) sumPackets(comparison Comparison) (total PacketCounts) {
	id := comparison.Alternative
	for other := range raft.VoterID(p.voterCount) {
		if other != id && other != comparison.Slow && p.hasReport(other) {
			total.Add(p.getLinks(id)[other].Packets)
			total.Add(p.getLinks(other)[id].Packets)
		}
	}
	return total
}

// getMaxLossRatio is an upper confidence bound. An idle path carries so few packets that it often shows no loss by chance.
func (c PacketCounts) getMaxLossRatio() float64 {
	return math.Pow(math.Sqrt(float64(c.LostCount))+lossConfidenceScore, 2) / float64(max(1, c.SentCount))
}

// Describe returns the evidence for operators. names is indexed by raft.VoterID.
func (c Comparison) Describe(names []string) service.SlowVoter {
	convert := func(s quorumMetrics) service.VoterMeasurement {
		return service.VoterMeasurement{
			RoundTripMilliseconds: float64(s.delay.Microseconds()) / 1000, LossRatio: s.lossRatio, PausedMilliseconds: s.pauseDuration.Milliseconds(),
		}
	}
	return service.SlowVoter{
		Name: names[c.Slow], Cause: c.Cause, Measured: convert(c.slow), Alternative: names[c.Alternative], AlternativeMeasured: convert(c.alternative),
	}
}

// ListSlowVoters returns the evidence against each voter that answers probes and is measurably slower than another.
func (p *Policy) ListSlowVoters() (comparisons []Comparison) {
	for id := range raft.VoterID(p.voterCount) {
		if id != p.self && p.now >= p.peers[id].reportExpiresAt.Add(raft.PauseTimeout) {
			continue
		}
		if comparison := p.findAlternative(id, func(raft.VoterID) bool { return true }); comparison.Cause != "" {
			comparisons = append(comparisons, comparison)
		}
	}
	return comparisons
}
