package swim

import (
	"cmp"
	"slices"
)

// nearestMembers retains the ringWindow members with the least distance, nearest first.
type nearestMembers struct {
	members   [ringWindow]*member
	distances [ringWindow]uint64
}

func (n *nearestMembers) addCandidate(m *member, distance uint64) {
	for i := ringWindow - 1; i >= 0 && (n.members[i] == nil || distance < n.distances[i]); i-- {
		if i+1 < ringWindow {
			n.members[i+1], n.distances[i+1] = n.members[i], n.distances[i]
		}
		n.members[i], n.distances[i] = m, distance
	}
}

// findRingNeighbors returns the live members that observe center, and those that it observes.
// Members with equal views compute the same relation.
func (v *view) findRingNeighbors(center *member) (observers, subjects []*member) {
	others := slices.Concat(v.livePeers.members, []*member{v.self})
	others = slices.DeleteFunc(others, func(m *member) bool { return m == center })
	if len(others) <= ringCount {
		return others, others
	}
	for ring := range uint64(ringCount) {
		var successors, predecessors nearestMembers
		origin := mixBits(center.nameHash + ring)
		for _, m := range others {
			distance := mixBits(m.nameHash+ring) - origin
			successors.addCandidate(m, distance)
			predecessors.addCandidate(m, -distance)
		}
		slices.Reverse(predecessors.members[:])
		arc := slices.Concat(predecessors.members[:], []*member{center}, successors.members[:])
		observers = appendDistinct(observers, selectObserver(arc[ringWindow:]))
		for i := range ringWindow {
			if selectObserver(arc[i:]) == center {
				subjects = appendDistinct(subjects, arc[i])
			}
		}
	}
	return observers, subjects
}

// findSuccessor returns the live peer with the next name hash, or nil. Unlike an observer, which
// depends on hosts, every member is the successor of exactly one other.
func (v *view) findSuccessor() *member {
	if len(v.livePeers.members) == 0 {
		return nil
	}
	return slices.MinFunc(v.livePeers.members, func(a, b *member) int {
		return cmp.Compare(a.nameHash-v.self.nameHash, b.nameHash-v.self.nameHash)
	})
}

// selectObserver returns the observer of arc[0] among its successors arc[1:].
func selectObserver(arc []*member) *member {
	for _, m := range arc[1 : 1+ringWindow] {
		if m.hostHash != arc[0].hostHash {
			return m
		}
	}
	return arc[1]
}

func appendDistinct(members []*member, added ...*member) []*member {
	for _, m := range added {
		if !slices.Contains(members, m) {
			members = append(members, m)
		}
	}
	return members
}
