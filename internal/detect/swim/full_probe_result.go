package swim

import (
	"cmp"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
)

// If all survivors pinged one another, a lost zone would cost them 190,000 packets within 400 ms, just when they take over
// its clients. So only the few members that request a full probe ping everybody. After each pass they tell the others who has
// answered. While those results arrive, each other member pings only one of the rest in a round, to check them.
// See journal/decisions/gossip-mass-failure.md.

// resultTrust says how far the results of other members replace this node's own pings.
type resultTrust struct {
	// The last result arrived in lastRound, which is 0 without one, and counts until expiry.
	lastRound int
	expiry    clock.Instant
	// isRefuted is true once a member that the results omit has answered this node's ping.
	isRefuted bool
}

// selectFullProbeTargets returns the members to ping in this round. It may modify silent, which must not be empty.
func (n *Node) selectFullProbeTargets(silent []*member) []*member {
	results, round := n.fullProbe.results, n.fullProbe.elapsedRounds
	passRounds, dueIndex := fullProbePingRounds, round%fullProbePingRounds
	switch {
	case round >= lastPingsRound && results.lastRound > 0 && results.lastRound < conclusiveResultRound:
		passRounds, dueIndex = lastPingRounds, round-lastPingsRound
	case n.now < results.expiry && !results.isRefuted:
		return silent[n.random.IntN(len(silent)):][:1]
	case round < fullProbeStartRounds:
		passRounds, dueIndex = firstPingRounds, round-resultWaitRounds
	}
	return slices.DeleteFunc(silent, func(m *member) bool { return int((m.nameHash^n.self.nameHash)%uint64(passRounds)) != dueIndex })
}

// memberList numbers the members for the bitmap of a result. It includes departed ones, on which views differ during a full probe.
type memberList struct {
	members []*member
	digest  uint64
}

func (n *Node) getMemberList() *memberList {
	if n.fullProbe.memberList == nil {
		built := &memberList{members: n.listAll()}
		slices.SortFunc(built.members, func(a, b *member) int { return cmp.Compare(a.nameHash, b.nameHash) })
		for _, m := range built.members {
			built.digest ^= mixBits(m.nameHash)
		}
		n.fullProbe.memberList = built
	}
	return n.fullProbe.memberList
}

func (r *memberList) getBitmapLength() int { return (len(r.members) + 7) / 8 }

func (c *fullProbe) endResultWait() { c.elapsedRounds = max(c.elapsedRounds, resultWaitRounds) }

// sendFullProbeResult sends nothing if the bitmap does not fit a packet, from about 8,000 members on.
func (n *Node) sendFullProbeResult() {
	memberList := n.getMemberList()
	result := packet{kind: kindFullProbeResult, sequence: memberList.digest, bitmap: make([]byte, memberList.getBitmapLength())}
	var receivers []*member
	for index, m := range memberList.members {
		if m != n.self && n.hasAnsweredFullProbe(m) {
			result.bitmap[index/8] |= 1 << (index % 8)
			receivers = append(receivers, m)
		}
	}
	if len(n.encodePacket(result)) <= MaxPacketBytes {
		n.multicastPacket(receivers, result)
	}
}

// handleFullProbeResult ignores the bitmap of another member list. This node then pings every member itself.
func (n *Node) handleFullProbeResult(result *packet) {
	c := &n.fullProbe
	if c.stage != stageFullProbe {
		return
	}
	c.endResultWait()
	memberList := n.getMemberList()
	if result.sequence != memberList.digest || len(result.bitmap) != memberList.getBitmapLength() {
		return
	}
	// A requester keeps its own pings, because its results must not depend on others'.
	if c.pingTarget != fullProbeRequest {
		c.results.expiry, c.results.lastRound = n.now.Add(resultLifetime), c.elapsedRounds
	}
	isLate := time.Duration(c.elapsedRounds-resultWaitRounds)*roundInterval >= lateAnswerDelay
	for index, m := range memberList.members {
		if result.bitmap[index/8]&(1<<(index%8)) != 0 && m != n.self && !n.hasAnsweredFullProbe(m) {
			if m.heardAt = n.now; isLate {
				c.lateAnswerCount++
			}
		}
	}
}
