package swim

import (
	"container/list"
	"math/rand/v2"
	"net"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/quorlog/quorlog/internal/base/clock"
)

const bucketCount = 128

// member is a record and the local state that belongs to it.
type member struct {
	record
	nameHash, hostHash uint64
	// changedAt is when the record got its state.
	changedAt clock.Instant
	// heardAt is when the process last sent this node a packet, announced a new incarnation, or was in a full probe's result.
	heardAt clock.Instant
	// graceEnd is the end of the grace period that its last heartbeat gave.
	graceEnd clock.Instant
	// queueElement is nil unless the record awaits gossip.
	queueElement *list.Element
	// setIndex is the index in view.livePeers or view.departedPeers.
	setIndex int32
	// listedState is what users see. It differs from state only while a death is being verified.
	listedState state
	// hasDigestMismatch is true if the member's last heartbeat or ack had another view digest.
	hasDigestMismatch bool
	// isRestarted is true if the last record of a planned restart was that of a new process.
	isRestarted bool
	// remainingGossipRounds is meaningful while queueElement is set.
	remainingGossipRounds uint8
}

// exportRecord returns the record as it is sent at now.
func (m *member) exportRecord(now clock.Instant) record {
	exported := m.record
	if !m.state.isLive() {
		exported.age = now.Sub(m.changedAt)
	}
	return exported
}

func (m *member) getBucketIndex() int { return int(m.nameHash % bucketCount) }

// mixBits is the SplitMix64 finalizer.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

// peerSet supports constant-time insertion, removal and sampling without replacement.
type peerSet struct {
	members []*member
	// sampledCount is the length of the prefix that the current pass has returned.
	sampledCount int
}

func (s *peerSet) add(m *member) {
	m.setIndex = int32(len(s.members))
	s.members = append(s.members, m)
}

func (s *peerSet) remove(m *member) {
	last := len(s.members) - 1
	s.swap(int(m.setIndex), last)
	s.members = slices.Delete(s.members, last, last+1)
}

func (s *peerSet) swap(i, j int) {
	s.members[i], s.members[j] = s.members[j], s.members[i]
	s.members[i].setIndex, s.members[j].setIndex = int32(i), int32(j)
}

// sampleMembers returns up to count distinct members other than excluded, which may be nil.
func (s *peerSet) sampleMembers(random *rand.Rand, count int, excluded *member) []*member {
	var sampled []*member
	for draws := 2 * len(s.members); draws > 0 && len(sampled) < count; draws-- {
		if s.sampledCount >= len(s.members) {
			s.sampledCount = 0
		}
		s.swap(s.sampledCount, s.sampledCount+random.IntN(len(s.members)-s.sampledCount))
		if m := s.members[s.sampledCount]; m != excluded && !slices.Contains(sampled, m) {
			sampled = append(sampled, m)
		}
		s.sampledCount++
	}
	return sampled
}

// view is the member table.
type view struct {
	self   *member
	byName map[string]*member
	// sortedMembers has the members of byName in the order of their names.
	sortedMembers []*member
	// livePeers and departedPeers partition the members other than self by listedState.
	livePeers, departedPeers peerSet
	// The digests cover live records only, because members purge the others at different times.
	digest        uint64
	bucketDigests [bucketCount]uint64
}

func newView(self record) view {
	v := view{byName: map[string]*member{}}
	v.self = v.insertMember(self)
	return v
}

func (v *view) insertMember(r record) *member {
	m := &member{record: record{state: stateDead}, nameHash: xxh3.HashString(r.Name), listedState: r.state}
	v.byName[r.Name], v.sortedMembers = m, slices.Insert(v.sortedMembers, v.findSortedIndex(r.Name), m)
	v.setRecord(m, r)
	return m
}

func (v *view) findSortedIndex(name string) int {
	index, _ := slices.BinarySearchFunc(v.sortedMembers, name, func(m *member, name string) int { return strings.Compare(m.Name, name) })
	return index
}

func (v *view) addPeer(r record) *member {
	m := v.insertMember(r)
	v.getPeerSet(m).add(m)
	return m
}

func (v *view) setRecord(m *member, r record) {
	if m.Address != r.Address {
		host, _, _ := net.SplitHostPort(r.Address) // Malformed addresses count as one host.
		m.hostHash = xxh3.HashString(host)
	}
	v.toggleDigest(m)
	m.record = r
	v.toggleDigest(m)
}

func (v *view) toggleDigest(m *member) {
	if m.state.isLive() {
		hash := mixBits(mixBits(m.nameHash^m.processID) + m.incarnation<<1 + uint64(m.state))
		v.digest ^= hash
		v.bucketDigests[m.getBucketIndex()] ^= hash
	}
}

func (v *view) setListedState(m *member, listed state) {
	v.getPeerSet(m).remove(m)
	m.listedState = listed
	v.getPeerSet(m).add(m)
}

func (v *view) getPeerSet(m *member) *peerSet {
	if m.listedState.isLive() {
		return &v.livePeers
	}
	return &v.departedPeers
}

// findPeer returns nil for an unknown name and for the node's own.
func (v *view) findPeer(name string) *member {
	if m := v.byName[name]; m != v.self {
		return m
	}
	return nil
}

// listAll returns every member in a deterministic order, the departed last.
func (v *view) listAll() []*member {
	return slices.Concat([]*member{v.self}, v.livePeers.members, v.departedPeers.members)
}

func (v *view) purgeDeparted(now clock.Instant) {
	for _, m := range slices.Backward(v.departedPeers.members) {
		if now.Sub(m.changedAt) >= purgeAge {
			v.departedPeers.remove(m)
			delete(v.byName, m.Name)
			index := v.findSortedIndex(m.Name)
			v.sortedMembers = slices.Delete(v.sortedMembers, index, index+1)
		}
	}
}
