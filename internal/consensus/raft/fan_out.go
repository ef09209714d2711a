package raft

import (
	"slices"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
)

// fanOut holds the routes of the leader's batches. journal/decisions/batch-forwarding.md compares the alternatives.
//
// Invariant: the forwarder of a route is in forwarders, and the route to a forwarder is direct.
type fanOut struct {
	// forwarders is empty without a congestion.
	forwarders    []VoterID
	replaceableAt clock.Instant
	routes        [MaxVoters]route
}

// route is the path of the batches to one voter.
type route struct {
	// forwarder is NoVoter for a direct route.
	forwarder VoterID
	// acceptedIndex is the voter's at the previous heartbeat.
	acceptedIndex event.Index
	// queuedIndex is the forwarder's sentIndex when stalledHeartbeatCount was last reset.
	// The requests that would end the stall wait behind that batch.
	queuedIndex           event.Index
	stalledHeartbeatCount int
	// retryAt is indexed by the forwarder.
	retryAt [MaxVoters]clock.Instant
}

// GetForwarder returns the voter that passes this leader's batches to voter id, or NoVoter.
func (r *Replica) GetForwarder(id VoterID) VoterID {
	if r.leading == nil || id == r.config.Self {
		return NoVoter
	}
	return r.leading.fanOut.routes[id].forwarder
}

// CountDirectRoutes returns how many copies of each batch this voter sends as the leader.
func (r *Replica) CountDirectRoutes() int {
	return r.countPeers(func(id VoterID) bool { return r.GetForwarder(id) == NoVoter })
}

// CountCommittedCopies returns how many copies this voter has sent, as the leader, of the batches that now commit.
// A backlog from before a congestion can take seconds to commit.
func (r *Replica) CountCommittedCopies() int {
	if r.leading == nil || r.log.commitIndex <= r.leading.congestion.directIndex {
		return len(r.peerIDs)
	}
	return r.CountDirectRoutes()
}

// detectStalledRoutes runs at each periodic heartbeat. Whatever the cause, a voter that answers the
// leader but receives nothing gets the other forwarder, and then a direct route.
func (r *Replica) detectStalledRoutes() {
	l := r.leading
	hasAdvanced := func(id VoterID) bool { return l.progress[id].acceptedIndex > l.fanOut.routes[id].acceptedIndex }
	for _, id := range r.peerIDs {
		switch current := &l.fanOut.routes[id]; {
		case current.forwarder == NoVoter:
		case hasAdvanced(id) || l.progress[id].acceptedIndex == r.log.getLastIndex() || !r.isReplicating(id):
			r.resetStall(current)
		case hasAdvanced(current.forwarder) && l.fanOut.routes[current.forwarder].acceptedIndex < current.queuedIndex:
			current.stalledHeartbeatCount = 0 // The delay is on the leader's link, and a direct copy would add to it.
		default:
			if current.stalledHeartbeatCount++; current.stalledHeartbeatCount >= maxStalledHeartbeatCount {
				current.retryAt[current.forwarder] = r.now.Add(routeRetryDelay)
			}
		}
	}
	for _, id := range r.peerIDs {
		l.fanOut.routes[id].acceptedIndex = l.progress[id].acceptedIndex
	}
}

func (r *Replica) resetStall(forwarded *route) {
	forwarded.stalledHeartbeatCount, forwarded.queuedIndex = 0, r.leading.progress[forwarded.forwarder].sentIndex
}

func (r *Replica) updateRoutes() {
	f := &r.leading.fanOut
	if !r.leading.congestion.isActive {
		f.forwarders = nil
	} else if r.isMajorityWithSelf(r.hasRecentReply) {
		r.selectForwarders() // Otherwise the silence is probably that of the leader's own link.
	}
	for _, id := range r.peerIDs {
		current, p := &f.routes[id], &r.leading.progress[id]
		if forwarder := r.selectRoute(id); forwarder != current.forwarder {
			// The batches in flight may be lost with the old route, or be overtaken on the new one.
			current.forwarder, p.sentIndex, p.epoch = forwarder, p.windowStart, p.epoch+1
			if forwarder != NoVoter {
				r.resetStall(current)
			}
		}
	}
}

// selectForwarders prefers the voters with the longest logs, so that a change adds little to the leader's link.
func (r *Replica) selectForwarders() {
	f := &r.leading.fanOut
	for slot := range forwarderCount {
		best := NoVoter
		for _, id := range r.peerIDs {
			if r.canForward(id) && !slices.Contains(f.forwarders, id) &&
				(best == NoVoter || r.leading.progress[id].acceptedIndex > r.leading.progress[best].acceptedIndex) {
				best = id
			}
		}
		switch {
		case best == NoVoter:
			return
		case slot == len(f.forwarders):
			f.forwarders = append(f.forwarders, best)
		case !r.canForward(f.forwarders[slot]):
			f.forwarders[slot] = best
		case r.now >= f.replaceableAt && r.isBehind(f.forwarders[slot]) && !r.isBehind(best):
			f.forwarders[slot], f.replaceableAt = best, r.now.Add(replacementInterval)
		}
	}
}

func (r *Replica) canForward(id VoterID) bool {
	flags := r.contacts[id].flags
	return r.isReplicating(id) && r.isConnected(id) && flags.Has(FlagForwarding) && !flags.Has(FlagBacklogged)
}

// isBehind also requires twice the backlog of the best voter, because connections share a full link unevenly.
func (r *Replica) isBehind(id VoterID) bool {
	l, lastIndex := r.leading, r.log.getLastIndex()
	acceptedIndex := l.progress[id].acceptedIndex
	return acceptedIndex < l.samples[behindSampleAge].acceptedIndex &&
		r.log.countBytes(acceptedIndex, lastIndex) > 2*r.log.countBytes(l.samples[0].acceptedIndex, lastIndex)
}

// selectRoute returns the forwarder for voter id, or NoVoter. It prefers one that is not behind, then
// one without another receiver, and then the present one.
func (r *Replica) selectRoute(id VoterID) VoterID {
	f := &r.leading.fanOut
	if slices.Contains(f.forwarders, id) || !r.contacts[id].flags.Has(FlagForwarding) {
		return NoVoter
	}
	best, bestCost := NoVoter, 0
	for _, forwarder := range f.forwarders {
		cost := 2 * r.countPeers(func(other VoterID) bool { return other != id && f.routes[other].forwarder == forwarder })
		if r.isBehind(forwarder) {
			cost += 2 * MaxVoters
		}
		if forwarder != f.routes[id].forwarder {
			cost++
		}
		if r.now >= f.routes[id].retryAt[forwarder] && (best == NoVoter || cost < bestCost) {
			best, bestCost = forwarder, cost
		}
	}
	return best
}
