package voter

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/consensus/raft"
)

// A voter accepts a process for a slot only after a dial of the slot's address has reached that process. A second process with
// the slot's name, a copy of the cluster at other addresses, and whatever runs at a stale IP address therefore count for nothing.

func (m *mesh) getOwnEndpoint() service.Endpoint {
	return service.Endpoint{Name: m.host.Config.Name, Address: m.host.Config.AdvertiseAddress}
}

// isFormingLocked reports whether the slots have no addresses, because the cluster does not exist or this directory has not joined it.
func (m *mesh) isFormingLocked() bool { return m.consensus.replica.IsBootstrapping() }

// getSlotAddressLocked returns "" while the slot's address is unknown.
func (m *mesh) getSlotAddressLocked(slot raft.VoterID) string {
	if m.isFormingLocked() {
		return ""
	}
	return m.consensus.replica.GetAddress(slot)
}

// listAddressesLocked returns where to dial slot. Without its address, those are the one that peers have stated and that in --voters.
func (m *mesh) listAddressesLocked(slot raft.VoterID) []string {
	if address := m.getSlotAddressLocked(slot); address != "" {
		return []string{address}
	}
	addresses := m.listSeedAddresses(slot)
	if stated := m.table.slots[slot].Address; m.isEmpty && stated != "" && !slices.Contains(addresses, stated) {
		return slices.Insert(addresses, 0, stated)
	}
	return addresses
}

// getAssignedNameLocked returns "" unless this voter has the record of the slot's current generation.
func (m *mesh) getAssignedNameLocked(slot raft.VoterID) string {
	record := &m.table.slots[slot]
	if record.Version == 0 || m.isFormingLocked() || record.Generation != uint32(m.consensus.replica.GetSlotState(slot).Generation) {
		return ""
	}
	return record.Name
}

// isRenamedLocked reports whether this process has another name than its slot.
func (m *mesh) isRenamedLocked() bool {
	name := m.getAssignedNameLocked(m.self)
	return name != "" && name != m.host.Config.Name
}

// isSlotProcessLocked reports whether peer has the address and name of slot, as far as this voter knows them.
func (m *mesh) isSlotProcessLocked(slot raft.VoterID, peer *peerProcess) bool {
	address := m.getSlotAddressLocked(slot)
	isCandidate := address == "" && !peer.isInert() && slices.Contains(m.listAddressesLocked(slot), peer.dialedAddress)
	if peer.slot != slot || address != peer.Address && !isCandidate {
		return false
	}
	// A voter that has missed the renames of all its peers hears of them only from those peers.
	name, stated := m.getAssignedNameLocked(slot), peer.getOwnAssignment()
	return name == "" || name == peer.Name || stated.Name == peer.Name && stated.Generation > m.table.slots[slot].Generation
}

// isReachedLocked reports whether peer is the process at its slot's address. One of wire.Version3 states no nonce, so its name must suffice.
func (m *mesh) isReachedLocked(peer *peerProcess) bool {
	if peer.slot == raft.NoVoter || peer.slot == m.self {
		return false
	}
	reached := &m.reached[peer.slot]
	return peer.nonce == 0 || peer.nonce == reached.nonce && m.isSlotProcessLocked(peer.slot, reached)
}

// isAcceptedLocked reports whether message counts for its slot. Its sender must also have dialed this voter, unless it states
// that this slot is elsewhere. Otherwise:
//
//  1. A stale IP address leads this voter to a voter of a clone, which has the same host names.
//  2. That voter answers with the clone's incarnations, which supersede every voter here.
func (m *mesh) isAcceptedLocked(peer *peerProcess, message *raft.Message) bool {
	return m.isReachedLocked(peer) &&
		(peer.nonce == 0 || m.reached[peer.slot].isMutual || message.Vector[m.self].Address != m.host.Config.AdvertiseAddress)
}

// updateMutualLocked follows each new connection with a process of slot.
func (m *mesh) updateMutualLocked(slot raft.VoterID) {
	for _, peer := range m.inboundPeers {
		if peer.slot == slot && slot != raft.NoVoter && peer.nonce == m.reached[slot].nonce && m.reached[slot].Name != "" {
			m.reached[slot].isMutual = true
			m.host.Uplink.RefreshVoters()
		}
	}
}

// refreshRoutesLocked follows each tick. It ends the outbound connections to processes that have lost their slots.
func (m *mesh) refreshRoutesLocked() {
	// While this directory was empty, a voter on another cluster's disk may have stated its table last. Those addresses would keep this voter from the log.
	if clusterID := m.consensus.replica.GetClusterID(); !clusterID.IsZero() && !m.table.clusterID.IsZero() && m.table.clusterID != clusterID {
		m.table.merge(assignmentTable{clusterID: clusterID, slots: make(service.VoterAssignments, m.consensus.voterCount)})
	}
	m.publishAssignmentsLocked()
	m.updateGossipLocked()
	for slot := range raft.VoterID(m.consensus.voterCount) {
		for lane := range laneCount {
			route := &m.peers[slot][lane]
			if route.outbound != nil && (route.process.nonce != m.reached[slot].nonce || !m.isSlotProcessLocked(slot, route.process)) {
				route.outbound.Abort()
				route.outbound, route.inbound = nil, nil
			}
		}
		if route := &m.peers[slot][laneControl]; route.outbound != nil && m.mayBeStaleLocked(slot, route) {
			route.outbound.Abort()
		}
	}
}

// updateGossipLocked keeps a process without a slot from claiming a voter's name in gossip. An empty one first waits for a cluster's answer.
func (m *mesh) updateGossipLocked() {
	isUndecided := m.isEmpty && m.isFormingLocked() && (m.hasMetCluster || time.Since(m.startTime) < gossipJoinDelay)
	if isUndecided || m.consensus.replica.GetSummary().IsInert {
		m.host.LeaveGossip()
	} else {
		m.host.RejoinGossip()
	}
}

// findUnlistedErrorLocked returns nil unless this empty process has reached a cluster that has other names than --voters.
func (m *mesh) findUnlistedErrorLocked() error {
	for slot := range m.peers {
		if err := m.peers[slot][laneControl].mismatch; err != nil && m.isFormingLocked() && errors.Is(err, errUnlisted) {
			return err
		}
	}
	return nil
}

func (m *mesh) isUnlisted() bool {
	m.consensus.mutex.Lock()
	defer m.consensus.mutex.Unlock()
	return m.findUnlistedErrorLocked() != nil
}

// describeUnnamedCluster returns "" unless this empty process has met no cluster but one that dials it for a slot.
func (m *mesh) describeUnnamedCluster() string {
	m.consensus.mutex.Lock()
	defer m.consensus.mutex.Unlock()
	for _, peer := range m.inboundPeers {
		hasSlot := !peer.table.clusterID.IsZero() && slices.Contains(peer.table.slots.ListEndpoints(), m.getOwnEndpoint())
		if hasSlot && !peer.isInert() && m.isEmpty && m.isFormingLocked() && m.table.clusterID.IsZero() {
			return fmt.Sprintf("cluster %s has a voter with this name and address, but none of its voters answers at an address in --voters; "+
				"if this voter belongs to it, correct --voters, or add --cluster-id with that ID", peer.table.clusterID)
		}
	}
	return ""
}

// mayBeStaleLocked reports whether a new dial may reach a better process for slot than route has. The kernel of a hung process
// keeps its connections after its host name has moved, and a stored IP address may lead to a clone, which never dials this voter.
func (m *mesh) mayBeStaleLocked(slot raft.VoterID, route *peerLane) bool {
	if time.Since(route.attachedAt) < raft.PauseTimeout {
		return false
	}
	if !m.reached[slot].isMutual && m.host.Dialer.Resolver.HasMoved(route.process.dialedAddress, route.outbound.GetRemoteIP()) {
		return true
	}
	for _, peer := range m.inboundPeers {
		if peer.slot == slot && peer.Address == route.process.Address && peer.nonce != route.process.nonce {
			return !m.consensus.replica.IsHeard(slot)
		}
	}
	return false
}

// findVoterProcess implements member.Config.FindVoterProcess. A voter forwards its clients' requests only to a process that accepts
// it in turn. One that has stale IP addresses could otherwise reach the leader of a clone, which dials another process for this slot.
func (m *mesh) findVoterProcess(name string) (nonce uint64, isFound bool) {
	m.consensus.mutex.Lock()
	defer m.consensus.mutex.Unlock()
	if name == m.host.Config.Name {
		return m.nonce, !m.consensus.node.Summary.IsInert
	}
	for slot := range m.consensus.voterCount {
		if reached := &m.reached[slot]; reached.Name == name && reached.isMutual && m.isReachedLocked(reached) {
			return reached.nonce, true
		}
	}
	return 0, false
}

// listOneWayPeersLocked returns the voters that answer this one, but have not dialed it.
func (m *mesh) listOneWayPeersLocked() (names []string) {
	for slot := range m.consensus.voterCount {
		route := &m.peers[slot][laneControl]
		if route.outbound != nil && !m.reached[slot].isMutual && time.Since(route.attachedAt) > dialTimeout {
			names = append(names, route.process.Name)
		}
	}
	return names
}

// listLearnersLocked returns the connected processes that need `quorlog voters assign` to become voters.
func (m *mesh) listLearnersLocked() (learners []service.Endpoint) {
	if m.isFormingLocked() || m.consensus.node.Summary.IsInert {
		return nil
	}
	voters := m.consensus.listAssignments().ListEndpoints()
	for _, peer := range m.inboundPeers {
		if !slices.Contains(voters, peer.Endpoint) {
			learners = append(learners, peer.Endpoint)
		}
	}
	slices.SortFunc(learners, service.Endpoint.Compare)
	return slices.Compact(learners)
}
