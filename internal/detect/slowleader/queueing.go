package slowleader

import "slices"

func (p *peer) isQueueing() bool {
	firstIndex := len(p.roundTrips) - queueingSampleCount
	return firstIndex >= 0 && !slices.ContainsFunc(p.roundTrips[firstIndex:], func(recent sample) bool { return recent.duration < p.minRoundTrip+minQueueingDelay })
}

// IsQueueing reports whether the paths to most other voters have a standing queue, which is then probably on this voter's own link.
func (p *Policy) IsQueueing() bool {
	queueingCount := 0
	for _, id := range p.peerIDs {
		if p.peers[id].isQueueing() {
			queueingCount++
		}
	}
	return 2*queueingCount > len(p.peerIDs)
}
