package slowleader

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/consensus/raft"
)

// noLoadTestResult is the loadTestDelay before the result.
const noLoadTestResult = 2 * maxDuration

// leading is the state of one term's leader.
type leading struct {
	// latest is the last comparison with a Cause.
	latest   Comparison
	latestAt clock.Instant
	// slowSince is clock.Never unless some voter has been better since then.
	// eligibleSince also requires that neither the leader's CPU load nor a hold-down forbade a transfer.
	slowSince, eligibleSince clock.Instant
	// initialCommittedBytes is load.committedBytes at eligibleSince.
	initialCommittedBytes uint64
	// ownPauses are from the leader's own clock.
	ownPauses series

	// requested is the comparison before the load test that began at requestedAt. Its Cause is empty without one.
	requested     Comparison
	requestedAt   clock.Instant
	loadTestDelay time.Duration
	// maxLoadTestDelays has each voter's delay limit at the first load test since eligibleSince. Later, the
	// bursts of forwarders on small links can raise those limits above the delay of a full link.
	maxLoadTestDelays []time.Duration
	// attemptCounts is indexed by the candidate's raft.VoterID.
	attemptCounts [raft.MaxVoters]int
	retryAt       clock.Instant
	retryDelay    time.Duration

	// overloadEndsAt is overloadLifetime after the leader last limited the credit of its members.
	overloadEndsAt clock.Instant
	// fitPeriods is indexed by raft.VoterID.
	fitPeriods [raft.MaxVoters]fitPeriod
}

func (l *leading) recordOwnPause(now clock.Instant, pause time.Duration) {
	if pause >= minPause {
		l.ownPauses.addSample(now, min(pause, maxCountedPause), pauseWindow)
	}
	if pause >= minIsolatedPause {
		l.slowSince, l.eligibleSince, l.requested = clock.Never, clock.Never, Comparison{}
	}
}

// isPausing reports whether the leader's own clock confirms recent pauses in its term. Otherwise the
// silences that the others saw were the network's, and may be the result of overload.
func (l *leading) isPausing(now clock.Instant) bool {
	total, _ := l.ownPauses.sumSamples(now, pauseWindow)
	_, recentCount := l.ownPauses.sumSamples(now, pauseEvidenceLifetime)
	return total >= minPauseDuration && recentCount > 0
}

func (l *leading) finishAttempt(now clock.Instant, candidate raft.VoterID) {
	if now.Sub(l.retryAt) > retryBackoff.Max {
		l.retryDelay = 0
	}
	l.retryDelay = retryBackoff.GetDelay(l.retryDelay)
	l.requested, l.retryAt = Comparison{}, now.Add(l.retryDelay)
	l.attemptCounts[candidate]++
}

// SetLeading reports that this voter has started or stopped serving as the leader.
func (p *Policy) SetLeading(isLeading bool) {
	if p.leading = nil; isLeading {
		p.leading = &leading{slowSince: clock.Never, eligibleSince: clock.Never}
	}
}

// Decide returns a Comparison with a Cause if the leader should now transfer to its Alternative.
// canSucceed reports whether a voter may take over.
func (p *Policy) Decide(canSucceed func(raft.VoterID) bool) Comparison {
	l := p.leading
	current := p.findAlternative(p.self, canSucceed)
	if current.Cause == "" {
		if p.now.Sub(l.latestAt) > maxEvidenceGap {
			l.slowSince, l.eligibleSince, l.requested = clock.Never, clock.Never, Comparison{}
		}
		return Comparison{}
	}
	l.latest, l.latestAt, l.slowSince = current, p.now, min(l.slowSince, p.now)
	if p.load.isCPUBound(current.Cause) || p.isHeldDown(p.self) {
		l.eligibleSince, l.requested = clock.Never, Comparison{}
		return Comparison{}
	}
	if l.eligibleSince == clock.Never {
		l.eligibleSince, l.initialCommittedBytes, l.maxLoadTestDelays = p.now, p.load.committedBytes, nil
	}
	switch {
	case p.now < l.retryAt:
	case current.Cause == service.SlowPauses:
		// A process that did not run was not delayed by its load, so no load test is needed.
		l.finishAttempt(p.now, current.Alternative)
		return current
	case l.requested.Cause != "":
		return p.checkLoadTest(canSucceed)
	case p.now.Sub(l.eligibleSince) >= loadTestStartDelay:
		p.requestLoadTest(current)
	}
	return Comparison{}
}

func (p *Policy) requestLoadTest(comparison Comparison) {
	l := p.leading
	l.requested, l.requestedAt, l.loadTestDelay = comparison, p.now, noLoadTestResult
	for id := len(l.maxLoadTestDelays); id < p.voterCount; id++ {
		l.maxLoadTestDelays = append(l.maxLoadTestDelays, p.getQuorumMetrics(raft.VoterID(id), Link{Delay: maxDuration}).getDelayLimit())
	}
	// The rate from before the leader became slow would be too low if a rise of the load is the cause.
	bytesPerSecond := float64(p.load.committedBytes-l.initialCommittedBytes) / p.now.Sub(l.eligibleSince).Seconds()
	request := p.newUrgentProbe(comparison.Alternative)
	request.LoadTestID, request.LoadTestBytesPerSecond = uint64(p.now), 1+uint64(loadTestLoadFactor*bytesPerSecond)
	p.probes = append(p.probes, request)
}

// checkLoadTest holds the candidate under load to the limit that the leader exceeded.
func (p *Policy) checkLoadTest(canSucceed func(raft.VoterID) bool) Comparison {
	l := p.leading
	requested, candidate := l.requested, l.requested.Alternative
	isReady := l.loadTestDelay != noLoadTestResult && canSucceed(candidate) && p.now.Sub(l.eligibleSince) >= minSlowDuration
	if !isReady && p.now.Sub(l.requestedAt) < loadTestTimeout {
		return Comparison{}
	}
	l.finishAttempt(p.now, candidate)
	ownLossRatio, maxLossRatio := l.latest.slow.lossRatio, p.sumPackets(requested).getMaxLossRatio()
	isAsLossy := lossFactor*maxLossRatio > ownLossRatio &&
		(requested.Cause == service.SlowPacketLoss || min(ownLossRatio, maxLossRatio) >= minLossRatio)
	if !isReady || l.loadTestDelay > min(requested.alternative.getDelayLimit(), l.maxLoadTestDelays[candidate]) || isAsLossy {
		return Comparison{}
	}
	return requested
}

// WaitReason is why a slow leader has not transferred.
type WaitReason uint8

// The wait reasons.
const (
	WaitReasonNone WaitReason = iota
	WaitReasonHoldDown
	WaitReasonCPUBound
	// WaitReasonNoSuccessor means that the load tests or the transfers have failed.
	WaitReasonNoSuccessor
)

// FindWaitReason returns WaitReasonNone unless this voter leads, and has been slow for minReportedDuration.
func (p *Policy) FindWaitReason() (Comparison, WaitReason) {
	switch l := p.leading; {
	case l == nil || l.slowSince > p.now.Add(-minReportedDuration):
		return Comparison{}, WaitReasonNone
	case p.isHeldDown(p.self):
		return l.latest, WaitReasonHoldDown
	case p.load.isCPUBound(l.latest.Cause):
		return l.latest, WaitReasonCPUBound
	default:
		return l.latest, WaitReasonNoSuccessor
	}
}
