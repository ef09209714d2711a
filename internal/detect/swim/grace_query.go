package swim

import (
	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/service"
)

// A lagging member reads of a mass failure late, and so keeps sending its heartbeats to observers that are gone or lag too.
// Every view agrees on the voters, and a majority of them outlives a zone. A lagging member therefore sends its heartbeats to
// them as well, and a node asks one of them who has a grace period before it declares a death by a timeout.
// See journal/decisions/gossip-mass-failure.md.

// graceQueryTarget is the target of a ping that asks for a kindGraceFilter. Earlier releases answer with an ack.
const graceQueryTarget = "grace"

// graceFilter is a Bloom filter of name hashes. Each has its own salt, so a false positive delays a verdict only until the next.
type graceFilter struct {
	salt uint64
	bits []byte
}

func (f graceFilter) locateBit(m *member, hashIndex uint64) (index uint64, mask byte) {
	bit := mixBits((m.nameHash^f.salt)+hashIndex) % uint64(8*len(f.bits))
	return bit / 8, 1 << (bit % 8)
}

func (f graceFilter) addMember(m *member) {
	for hashIndex := range uint64(graceFilterHashCount) {
		index, mask := f.locateBit(m, hashIndex)
		f.bits[index] |= mask
	}
}

func (f graceFilter) mayContain(m *member) bool {
	if len(f.bits) == 0 {
		return false
	}
	for hashIndex := range uint64(graceFilterHashCount) {
		if index, mask := f.locateBit(m, hashIndex); f.bits[index]&mask == 0 {
			return false
		}
	}
	return true
}

type graceQuery struct {
	// isNeeded is true if a verdict is due within graceQueryRounds. Each round sets it anew.
	isNeeded bool
	// elapsedRounds counts the rounds of the running query, which began at startedAt. Each asks the voter after that of the last.
	elapsedRounds, voterIndex int
	startedAt                 clock.Instant
	// filter is the last answer, or is empty if no voter gave one. It is valid until expiry.
	filter graceFilter
	expiry clock.Instant
}

func (n *Node) listLiveVoters() (voters []*member) {
	for _, endpoint := range n.ListEndpoints(service.RoleVoter) {
		if m := n.findPeer(endpoint.Name); m != nil && m.listedState.isLive() {
			voters = append(voters, m)
		}
	}
	return voters
}

func (n *Node) hasGraceAnswer() bool { return n.now < n.graceQuery.expiry }

// mayHaveGrace is valid if hasGraceAnswer.
func (n *Node) mayHaveGrace(m *member) bool {
	return n.now < m.graceEnd || n.graceQuery.filter.mayContain(m)
}

func (n *Node) advanceGraceQuery() {
	q := &n.graceQuery
	isNeeded := q.isNeeded
	if q.isNeeded = false; !isNeeded || n.hasGraceAnswer() {
		q.elapsedRounds = 0
		return
	}
	if q.elapsedRounds == 0 {
		q.startedAt, q.voterIndex = n.now, int(n.random.Uint32()>>1)
	}
	switch voters := n.listLiveVoters(); {
	case q.elapsedRounds < graceQueryRounds-1 && len(voters) > 0:
		voter := voters[(q.voterIndex+q.elapsedRounds)%len(voters)]
		n.sendPacket(&voter.record, packet{kind: kindPing, sequence: uint64(n.now), target: graceQueryTarget})
		q.elapsedRounds++
	case !n.hasBacklog:
		*q = graceQuery{expiry: n.now.Add(graceFilterLifetime)}
	}
}

// answerGraceQuery sends nothing while this node may have yet to read the heartbeats.
func (n *Node) answerGraceQuery(query *packet) {
	if n.isStarved() || n.remainingRecoveryRounds > 0 {
		return
	}
	var lagging []*member
	for _, m := range n.livePeers.members {
		// No answer outlasts a grace period that it states.
		if n.now.Add(graceFilterLifetime) <= m.graceEnd {
			lagging = append(lagging, m)
		}
	}
	answer := packet{kind: kindGraceFilter, sequence: query.sequence}
	answer.bitmap = make([]byte, min(graceFilterBytesPerMember*len(lagging), MaxPacketBytes-len(n.encodePacket(answer))))
	for _, m := range lagging {
		graceFilter{salt: answer.sequence, bits: answer.bitmap}.addMember(m)
	}
	n.sendPacket(&query.sender, answer)
}

// handleGraceFilter dates the answer by its query, whose send time is its sequence.
func (n *Node) handleGraceFilter(answer *packet) {
	if q, sendTime := &n.graceQuery, clock.Instant(answer.sequence); q.elapsedRounds > 0 && q.startedAt <= sendTime && sendTime <= n.now {
		*q = graceQuery{filter: graceFilter{salt: answer.sequence, bits: append([]byte(nil), answer.bitmap...)}, expiry: sendTime.Add(graceFilterLifetime)}
	}
}
