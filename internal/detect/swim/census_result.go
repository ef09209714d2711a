package swim

import (
	"cmp"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/wire"
)

// If all survivors pinged one another, a lost zone would cost them 190,000 packets within 400 ms, just when they take over
// its clients. So only the few members that request a census ping everybody. After each pass they tell the others who has
// answered. While those results arrive, the others ping the rest twice instead of six times. See journal/gossip-mass-failure.md.

// roster numbers the members for the bitmap of a result. It includes departed ones, on which views differ during a census.
type roster struct {
	members []*member
	digest  uint64
}

func (n *Node) getRoster() *roster {
	if n.census.roster == nil {
		built := &roster{members: n.listAll()}
		slices.SortFunc(built.members, func(a, b *member) int { return cmp.Compare(a.nameHash, b.nameHash) })
		for _, m := range built.members {
			built.digest ^= mixBits(m.nameHash)
		}
		n.census.roster = built
	}
	return n.census.roster
}

func (r *roster) getBitmapLength() int { return (len(r.members) + 7) / 8 }

func (c *census) endResultWait() { c.elapsedRounds = max(c.elapsedRounds, resultWaitRounds) }

// sendCensusResult sends nothing if the bitmap does not fit a packet, from about 8,000 members on.
func (n *Node) sendCensusResult() {
	if n.featureLevel < wire.FeatureLevel2 {
		return
	}
	roster := n.getRoster()
	result := packet{kind: kindCensusResult, sequence: roster.digest, bitmap: make([]byte, roster.getBitmapLength())}
	var receivers []*member
	for index, m := range roster.members {
		if m != n.self && n.hasAnsweredCensus(m) {
			result.bitmap[index/8] |= 1 << (index % 8)
			receivers = append(receivers, m)
		}
	}
	if len(n.encodePacket(result)) <= MaxPacketBytes {
		n.multicastPacket(receivers, result)
	}
}

// handleCensusResult ignores the bitmap of another roster. This node then pings every member itself.
func (n *Node) handleCensusResult(result *packet) {
	c := &n.census
	if c.stage != stageCensus {
		return
	}
	c.endResultWait()
	roster := n.getRoster()
	if result.sequence != roster.digest || len(result.bitmap) != roster.getBitmapLength() {
		return
	}
	// A requester keeps its own pings, because its results must not depend on others'.
	if c.pingTarget != censusRequest {
		c.resultExpiry = n.now.Add(resultLifetime)
	}
	isLate := time.Duration(c.elapsedRounds-resultWaitRounds)*roundInterval >= lateAnswerDelay
	for index, m := range roster.members {
		if result.bitmap[index/8]&(1<<(index%8)) != 0 && m != n.self && !n.hasAnsweredCensus(m) {
			if m.heardAt = n.now; isLate {
				c.lateAnswerCount++
			}
		}
	}
}
