package swim

import (
	"cmp"
	"slices"
	"time"
)

// If all survivors pinged one another, a lost zone would cost them 190,000 packets within 400 ms, just when they take over
// its clients. So only the few members that request a full probe ping everybody. After each pass they tell the others who has
// answered. While those results arrive, the others ping the rest twice instead of six times. See journal/decisions/gossip-mass-failure.md.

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
		c.resultExpiry = n.now.Add(resultLifetime)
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
