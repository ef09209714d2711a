package swim

import (
	"math/bits"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/service"
)

// After a mass failure, many members have lost their observers, most gossip goes to the dead, and
// the verdicts need dozens of packets. Each survivor therefore takes a full probe: it pings every member,
// and lists as dead those that stay silent for as long as an observer would require.
//
// A full probe costs several packets for each silent member, so it starts only if a random sample shows a mass
// failure, or if the samples of two other members have. See journal/decisions/gossip-mass-failure.md.
// fullProbeRequest is the target of a ping whose sender's sample has shown a mass failure.
// Version 1 ignores that field.
const fullProbeRequest = "census"

type fullProbeStage uint8

const (
	stageIdle fullProbeStage = iota
	stageSample
	stageFullProbe
)

type fullProbe struct {
	stage fullProbeStage
	// startedAt and elapsedRounds refer to the stage.
	startedAt     clock.Instant
	elapsedRounds int
	// unanswered has the members of the stage that may still be silent. Without it, each round would visit every member.
	unanswered []*member
	// pingTarget is fullProbeRequest or empty.
	pingTarget string
	// indirectlyHeard has the members that answered through a relay or over TCP while they were silent.
	indirectlyHeard []*member
	lateAnswerCount int
	// memberList is nil until a result is sent or received.
	memberList *memberList
	results    resultTrust

	lastRequester             *member
	lastRequestedAt           clock.Instant
	nextSample, nextFullProbe clock.Instant
	delay                     time.Duration
}

func (c *fullProbe) startStage(now clock.Instant, stage fullProbeStage, pingTarget string) {
	c.stage, c.startedAt, c.elapsedRounds, c.pingTarget, c.indirectlyHeard, c.unanswered = stage, now, 0, pingTarget, nil, nil
	c.lateAnswerCount, c.memberList, c.results = 0, nil, resultTrust{}
}

func (n *Node) startFullProbe(pingTarget string) {
	n.fullProbe.startStage(n.now, stageFullProbe, pingTarget)
	n.fullProbe.unanswered = slices.Clone(n.livePeers.members)
}

// discardSilence follows a pause of this node. Each silent member then gets two more pings.
func (c *fullProbe) discardSilence() {
	if c.elapsedRounds = min(c.elapsedRounds, fullProbeVerdictRounds-2*fullProbePingRounds); c.stage == stageSample {
		c.stage = stageIdle
	}
}

func (n *Node) isSuspectedByFullProbe(m *member) bool {
	return n.fullProbe.stage == stageFullProbe && n.fullProbe.elapsedRounds > fullProbeSuspectRounds && m != n.self &&
		!n.hasAnsweredFullProbe(m) && len(n.listSilent([]*member{m})) > 0
}

// listSilent excludes the members that are known to miss pings while they live. Their observers judge them.
func (n *Node) listSilent(members []*member) []*member {
	excused := map[*member]bool{}
	for _, name := range slices.Concat(n.ListImpairedNames(service.ImpairmentStarved), n.ListImpairedNames(service.ImpairmentUDPBlocked)) {
		excused[n.byName[name]] = true
	}
	return slices.DeleteFunc(slices.Clone(members), func(m *member) bool {
		return n.hasAnsweredFullProbe(m) || !m.listedState.isLive() || excused[m] || n.now < m.graceEnd
	})
}

// isMassFailure adds the recent deaths to silentCount, because observers report most killed members
// within a second and leave only a few to the full probe.
func (n *Node) isMassFailure(silentCount, minPercent int) bool {
	return n.isMassFailureSince(n.fullProbe.startedAt.Add(-tickInterval), silentCount, minPercent)
}

// hasRecentMassFailure is true while the members' rings may differ widely, so that a live member's heartbeats go to the dead.
func (n *Node) hasRecentMassFailure() bool {
	return n.isMassFailureSince(n.now.Add(-ringRepairDuration), 0, minFullProbeSilentPercent)
}

func (n *Node) isMassFailureSince(start clock.Instant, silentCount, minPercent int) bool {
	deathCount := 0
	for _, m := range n.departedPeers.members {
		if m.state == stateDead && m.changedAt >= start {
			deathCount++
		}
	}
	failedCount := silentCount + deathCount
	return failedCount >= minSilentCount && 100*failedCount >= minPercent*(len(n.livePeers.members)+deathCount)
}

// hasFailedSubjects reports whether one subject has failed and another's heartbeat is overdue or it
// has failed too. It ignores silent subjects that never sent a heartbeat, which are usual during a join.
func (n *Node) hasFailedSubjects() bool {
	const minDelay = 2 * roundInterval
	hasFailure, count := false, 0
	for _, s := range n.subjects {
		isUnanswered := n.isAccusing(s.member) ||
			slices.ContainsFunc(n.probes, func(p *probe) bool { return p.target == s.member && n.now.Sub(p.startedAt) >= minDelay })
		isOverdue := n.now.Sub(s.silenceStart) >= tickInterval+minDelay
		isExpected := (isUnanswered || isOverdue) && s.hasHeartbeat && !n.isLagging(s.member) // The last searches the reports.
		hasFailed := s.member.countSuspicionReports(reasonConnectionRefused) > 0 || isExpected && isUnanswered
		if hasFailed || isExpected && isOverdue {
			hasFailure, count = hasFailure || hasFailed, count+1
		}
	}
	return hasFailure && count >= 2
}

// mayStartFullProbe is false after any sign of a saturated host, whose members' censuses would starve them all.
func (n *Node) mayStartFullProbe() bool {
	isHostBusy := bits.OnesCount8(n.selfCheck.lateTicks) >= minPausedTickCount
	return n.now >= max(n.fullProbe.nextFullProbe, n.lastPauseEnd.Add(tickInterval)) && !isHostBusy && !n.isStarvationCommon()
}

// observeFullProbeAnswer precedes the update of sender.heardAt. The sequence of a full probe's ping is its send time.
func (n *Node) observeFullProbeAnswer(sender *member, ack *packet) {
	c, sendTime := &n.fullProbe, clock.Instant(ack.sequence)
	if c.stage != stageFullProbe || n.hasAnsweredFullProbe(sender) || sendTime < c.startedAt {
		return
	}
	if n.now.Sub(sendTime) >= lateAnswerDelay {
		c.lateAnswerCount++
	}
	c.results.isRefuted = c.results.isRefuted || n.now < c.results.expiry
}

func (n *Node) handleFullProbeRequest(requester *member) {
	c := &n.fullProbe
	if requester != c.lastRequester && n.now < c.lastRequestedAt.Add(fullProbeRequestLifetime) && c.lastRequester != nil &&
		c.stage != stageFullProbe && n.mayStartFullProbe() {
		n.startFullProbe("")
	}
	c.lastRequester, c.lastRequestedAt = requester, n.now
}

func (n *Node) advanceFullProbe() {
	c := &n.fullProbe
	if c.stage == stageIdle && n.now >= c.nextSample && n.mayStartFullProbe() && n.hasFailedSubjects() {
		c.startStage(n.now, stageSample, "")
		c.unanswered = n.livePeers.sampleMembers(n.random, sampleSize, nil)
	}
	if c.stage == stageSample {
		n.advanceSample()
	}
	if c.stage == stageFullProbe {
		n.advanceFullStage()
	}
	c.elapsedRounds++
}

func (n *Node) advanceSample() {
	c := &n.fullProbe
	silent := n.listSilent(c.unanswered)
	switch {
	case !n.isMassFailure(len(silent)*len(n.livePeers.members)/max(1, len(c.unanswered)), minSampleSilentPercent):
		c.stage, c.nextSample = stageIdle, n.now.Add(2*tickInterval)
	case time.Duration(c.elapsedRounds)*roundInterval >= n.roundTrips.GetTimeout() && !n.hasBacklog:
		n.startFullProbe(fullProbeRequest)
		c.endResultWait()
	case c.elapsedRounds%samplePingRounds == 0:
		n.multicastPacket(silent, packet{kind: kindPing})
	}
}

func (n *Node) advanceFullStage() {
	c := &n.fullProbe
	c.unanswered = slices.DeleteFunc(c.unanswered, n.hasAnsweredFullProbe)
	silent := n.listSilent(c.unanswered)
	// A node that hears nobody is itself the likely fault.
	isIsolated := c.elapsedRounds >= fullProbeSuspectRounds && !slices.ContainsFunc(n.livePeers.members, n.hasAnsweredFullProbe)
	// Until all pings are sent, packet loss also makes a member answer only indirectly.
	isDue := c.elapsedRounds >= fullProbeVerdictRounds && !n.hasBacklog && n.hasGraceAnswer()
	if c.elapsedRounds+graceQueryRounds >= fullProbeVerdictRounds {
		n.graceQuery.isNeeded = true
	}
	// An indirect answer still counts if its member has since been reported as impaired.
	isPathBroken := isDue && len(slices.DeleteFunc(slices.Clone(c.indirectlyHeard), n.hasAnsweredFullProbe)) >= decisiveIndirectAnswers
	isStarvation := n.isStarvationCommon() || c.lateAnswerCount >= minSilentCount && c.lateAnswerCount*maxSilentPerLateAnswer >= len(silent)
	switch {
	case len(silent) == 0 || isIsolated || isPathBroken || isStarvation || !n.isMassFailure(len(silent), minFullProbeSilentPercent):
		if n.now > c.nextFullProbe.Add(fullProbeBackoff.Max) {
			c.delay = 0
		}
		c.delay = fullProbeBackoff.GetDelay(c.delay)
		c.stage, c.nextFullProbe = stageIdle, n.now.Add(c.delay)
	case isDue:
		// Every survivor reaches these verdicts by itself, so they are not gossiped.
		for _, m := range slices.DeleteFunc(silent, func(m *member) bool { return slices.Contains(c.indirectlyHeard, m) || n.mayHaveGrace(m) }) {
			verdict := m.record
			verdict.state = stateDead
			verdict.addSuspicionReport(suspicionReport{accuser: n.self.Name, reason: reasonProbeFailed})
			n.mergeRecord(verdict, sourceLocal)
		}
		c.stage, c.delay = stageIdle, 0
	default:
		if c.elapsedRounds == fullProbeSuspectRounds {
			n.checkReachability(silent)
		}
		n.multicastPacket(n.selectFullProbeTargets(silent), packet{kind: kindPing, sequence: uint64(n.now), target: c.pingTarget})
	}
	if c.pingTarget == fullProbeRequest && (c.stage == stageIdle || c.elapsedRounds >= resultRound && (c.elapsedRounds-resultRound)%fullProbePingRounds == 0) {
		n.sendFullProbeResult()
	}
}

// isJudgedByFullProbe reports whether the record of m says only what this node's full probe is finding, and so that of every other survivor.
func (n *Node) isJudgedByFullProbe(m *member) bool {
	return n.fullProbe.stage == stageFullProbe && !n.hasAnsweredFullProbe(m) &&
		(m.state == stateSuspect || m.state == stateDead) && m.countSuspicionReports(reasonConnectionRefused) == 0
}

func (n *Node) hasAnsweredFullProbe(m *member) bool { return m.heardAt >= n.fullProbe.startedAt }

func (n *Node) checkReachability(silent []*member) {
	relays := slices.DeleteFunc(slices.Clone(n.livePeers.members), func(m *member) bool { return !n.hasAnsweredFullProbe(m) })
	for _, index := range n.random.Perm(len(silent))[:min(len(silent), reachabilityCheckCount)] {
		target := silent[index]
		n.random.Shuffle(len(relays), func(i, j int) { relays[i], relays[j] = relays[j], relays[i] })
		n.requestRelays(relays[:min(len(relays), 2*relaysPerAttempt)], target, 0)
		n.startExchange(target.Address, n.bucketDigests[:])
	}
}

// observeIndirectAnswer follows an answer of m that came through a relay or over TCP.
func (n *Node) observeIndirectAnswer(m *member) {
	if m != nil && n.isSuspectedByFullProbe(m) {
		n.fullProbe.indirectlyHeard = appendDistinct(n.fullProbe.indirectlyHeard, m)
	}
}
