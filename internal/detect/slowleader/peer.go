package slowleader

import (
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/phi"
)

// peer is what a voter knows of another.
type peer struct {
	// report is its latest probe that was not urgent. reportExpiresAt is 0 before the first.
	report          Probe
	reportExpiresAt clock.Instant
	// unechoedSentAt is the SentAt of its oldest probe since this voter's last one, or clock.Never.
	// After a pause of this voter, that is the probe that waited longest.
	unechoedSentAt, unechoedArrivalAt clock.Instant

	model              phi.Model
	roundTrips, pauses series
	answeredAt         clock.Instant
	recentMinimum      clock.RecentMinimum
	// minRoundTrip is 0 before the first sample.
	minRoundTrip time.Duration
	// packets is indexed by age.
	packets [lossIntervalCount]PacketCounts
}

func (p *peer) recordReport(now clock.Instant, probe *Probe) {
	p.report, p.reportExpiresAt = *probe, now.Add(maxReportAge)
	if p.unechoedSentAt == clock.Never {
		p.unechoedSentAt, p.unechoedArrivalAt = probe.SentAt, now
	}
}

// takeEcho omits the wait for the next scheduled probe from the round trip, but not that probe's lateness.
func (p *peer) takeEcho(now clock.Instant) clock.Instant {
	sentAt := p.unechoedSentAt
	if p.unechoedSentAt = clock.Never; sentAt == clock.Never {
		return clock.Never
	}
	return sentAt.Add(min(now.Sub(p.unechoedArrivalAt), ProbeInterval))
}

func (p *peer) recordRoundTrip(now clock.Instant, roundTrip time.Duration) {
	// A long path answers late but regularly, and a restarted process answers after a silence but at once.
	if pause := min(roundTrip, now.Sub(p.answeredAt)); pause >= minPause {
		p.pauses.addSample(now, min(pause, maxCountedPause), pauseWindow)
	}
	p.answeredAt = now
	p.model.Observe(roundTrip)
	p.roundTrips.addSample(now, roundTrip, delayWindow)
	p.minRoundTrip = p.recentMinimum.ObserveSample(now, roundTrip, minRoundTripWindow)
}

// getDelay returns the mean round trip within window, or the silence if there was no answer.
func (p *peer) getDelay(now clock.Instant, window time.Duration) time.Duration {
	if total, count := p.roundTrips.sumSamples(now, window); count > 0 {
		return total / time.Duration(count)
	}
	return min(now.Sub(p.answeredAt), maxDuration)
}

func (p *peer) getLink(now clock.Instant) Link {
	link := Link{Delay: p.getDelay(now, delayWindow), Timeout: p.model.GetTimeout()}
	link.PauseDuration, _ = p.pauses.sumSamples(now, pauseWindow)
	var ratios [lossIntervalCount]float64
	for age, counts := range p.packets {
		link.Packets.Add(counts)
		ratios[age] = counts.getLossRatio()
	}
	slices.Sort(ratios[:])
	link.LossRatio = ratios[lossIntervalCount/2]
	return link
}
