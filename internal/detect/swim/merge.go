package swim

import "github.com/quorlog/quorlog/internal/base/service"

// source is where a record came from, which decides how far a death verdict is trusted.
type source uint8

const (
	// sourceLocal is this node's own verdict.
	sourceLocal source = iota
	// sourceGossip is at most seconds old.
	sourceGossip
	// sourceExchange has any age.
	sourceExchange
)

// mergeGossip applies r and, if it was new, gossips it.
func (n *Node) mergeGossip(r record) {
	known := n.findPeer(r.Name)
	wasLive := known != nil && known.state.isLive() && known.processID == r.processID && known.Zone == r.Zone
	isPlannedRestart := known != nil && known.isPlannedRestart(&r)
	wereRingsStale := n.areRingsStale
	switch m := n.mergeRecord(r, sourceGossip); {
	case m == nil || n.isJudgedByFullProbe(m):
	case isPlannedRestart:
		// A rolling restart would otherwise keep every member gossiping at the full rate, and pulling what is in transit.
		n.queue.pushThrottled(m)
		// Each update of the rings visits every member, and each new subject costs a TLS handshake.
		n.areRingsStale, n.areRingsDueAtTick = wereRingsStale, true
		if m == n.successor || n.successor != nil && m.nameHash-n.self.nameHash < n.successor.nameHash-n.self.nameHash {
			n.successor = n.findSuccessor()
		}
		if n.now >= n.churnEnd {
			n.nextExchange = max(n.nextExchange, n.now)
		}
		n.churnEnd, m.isRestarted = n.now.Add(restartChurnDuration), m.state == stateAlive
	case wasLive && m.state.isLive() && !m.awaitsRefusal():
		// Suspicions and refutations change no route. Those of a few starved members would
		// otherwise keep every member gossiping at the full rate, which starves them further.
		n.queue.pushThrottled(m)
		n.churnEnd = max(n.churnEnd, n.now.Add(churnDuration))
	default:
		n.queue.push(m)
	}
}

// isPlannedRestart reports whether next is a gateway's exit, its return after that, or the zone of the returned process.
// No member waits for those.
func (m *member) isPlannedRestart(next *record) bool {
	isZoneAnnouncement := m.isRestarted && m.processID == next.processID && m.Zone != next.Zone
	return m.Role == service.RoleGateway && (next.state == stateLeft || next.state == stateAlive && (m.state == stateLeft || isZoneAnnouncement))
}

// mergeRecord applies r, and returns the peer if its record has a change to gossip, or nil.
func (n *Node) mergeRecord(r record, origin source) *member {
	if !n.isAuthentic(&r) {
		return nil
	}
	m := n.byName[r.Name]
	switch m {
	case nil:
		return n.admitPeer(r)
	case n.self:
		n.mergeOwnRecord(r)
		return nil
	}
	switch order := r.compare(&m.record); {
	case order < 0:
		return nil
	case order == 0:
		hasNewSuspicionReport := m.state == stateSuspect && m.mergeSuspicionReports(r.suspicionReports)
		if hasNewSuspicionReport {
			r = m.record
		}
		// Only accusers act on confirmations, and they get them directly. Forwarding each one
		// would flood the cluster up to three times for one suspicion.
		isForwarded := hasNewSuspicionReport && (origin == sourceLocal || r.awaitsRefusal())
		// A state exchange may deliver a verdict just before the gossip that proves it.
		endsVerification := m.listedState != m.state && n.isProven(&r, origin)
		if !isForwarded && !endsVerification {
			return nil
		}
	}
	if r.state == stateSuspect && n.hasDecisiveRefusals(&r) {
		r.state = stateDead
	}
	n.replaceRecord(m, r, n.isProven(&r, origin))
	return m
}

// isProven reports whether a death verdict may be listed without verification.
func (n *Node) isProven(verdict *record, origin source) bool {
	return origin == sourceLocal || origin == sourceGossip && n.hasDecisiveRefusals(verdict)
}

// hasDecisiveRefusals accepts one refusal in a cluster of two, which has only one observer.
func (n *Node) hasDecisiveRefusals(r *record) bool {
	return r.countSuspicionReports(reasonConnectionRefused) >= min(decisiveRefusals, max(1, len(n.livePeers.members)))
}

func (r *record) mergeSuspicionReports(suspicionReports []suspicionReport) (hasChanged bool) {
	for _, a := range suspicionReports {
		hasChanged = r.addSuspicionReport(a) || hasChanged
	}
	return hasChanged
}

func (n *Node) admitPeer(r record) *member {
	if len(n.byName) >= maxMembers || r.age >= retentionAge {
		return nil
	}
	m := n.addPeer(r)
	m.changedAt, m.heardAt = n.now.Add(-r.age), n.now
	n.areRingsStale = true
	n.publishChange(m)
	return m
}

// replaceRecord installs r, which supersedes or extends m's record. Unless isProven, a death
// is listed only after verification.
func (n *Node) replaceRecord(m *member, r record, isProven bool) {
	listed := r.state
	if r.state == stateDead && m.listedState.isLive() && !isProven {
		listed = m.listedState
		n.startVerification(m, &r)
	}
	if r.compare(&m.record) > 0 {
		m.changedAt = n.now.Add(-r.age)
	}
	isNewProcess := r.Profile != m.Profile || r.processID != m.processID
	if isNewProcess {
		delete(n.endpointCache, m.Role)
		n.areRingsStale = true
	}
	n.setRecord(m, r)
	if r.state == stateAlive {
		m.heardAt = n.now
		n.confirmLiveness(m)
	}
	if isNewProcess || listed != m.listedState {
		n.listState(m, listed)
	}
}

// listState makes listed the state of m that users see.
func (n *Node) listState(m *member, listed state) {
	if listed.isLive() != m.listedState.isLive() {
		n.areRingsStale = true
	}
	n.setListedState(m, listed)
	n.publishChange(m)
}

func (n *Node) publishChange(m *member) {
	delete(n.endpointCache, m.Role)
	n.effects.Changes = append(n.effects.Changes, n.describeMember(m, n.now, true))
}
