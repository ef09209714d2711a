package uplink

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

var errLeadershipDisputed = errors.New("other voters report that this name leads, and the connected process does not")

// voterTable is where the voters listen. A voter takes it from its own replica. Any other member takes
// the highest generation of each slot from the members that follow a leader. dispatcher.mutex guards it.
type voterTable struct {
	assignments service.VoterAssignments
	// isConfirmed is false while assignments is from a member without a leader, which may be on a clone's disk.
	isConfirmed bool
	// term is the highest that an announcement has reported with a leader.
	term event.Term
	// lastEncoded is the field of the last announcement that was merged.
	lastEncoded string
}

// merge lets stated win ties only if isCurrent. Below wire.FeatureLevel4 an address can change within a generation.
func (t *voterTable) merge(stated service.VoterAssignments, isCurrent bool) {
	switch {
	case !t.isConfirmed || len(stated) > len(t.assignments):
		t.assignments, t.isConfirmed = stated, true
	case isCurrent:
		t.assignments = t.assignments.Merge(stated)
	case len(stated) == len(t.assignments):
		t.assignments = stated.Merge(t.assignments)
	}
}

// convertEndpoints returns the table with the addresses that a member of wire.Version3 states, which has no generations and may omit voters.
func (t *voterTable) convertEndpoints(voters []service.Endpoint) (converted service.VoterAssignments) {
	if t.isConfirmed {
		converted = slices.Clone(t.assignments)
	}
	for _, voter := range voters {
		if slot := converted.FindSlot(voter.Name); slot >= 0 {
			converted[slot].Address = voter.Address
		} else {
			converted = append(converted, service.VoterAssignment{Name: voter.Name, Address: voter.Address})
		}
	}
	slices.SortFunc(converted, func(a, b service.VoterAssignment) int { return cmp.Compare(a.Name, b.Name) })
	return converted
}

// encodeVoterAddresses returns NAME=ADDRESS,... for wire.Version3.
func encodeVoterAddresses(voters []service.Endpoint) string {
	var fields []string
	for _, voter := range voters {
		if voter.Address != "" {
			fields = append(fields, voter.Name+"="+voter.Address)
		}
	}
	return strings.Join(fields, ",")
}

func decodeVoterAddresses(encoded string) (voters []service.Endpoint) {
	for field := range strings.SplitSeq(encoded, ",") {
		if name, address, isValid := strings.Cut(field, "="); isValid {
			voters = append(voters, service.Endpoint{Name: name, Address: address})
		}
	}
	return voters
}

// updateTableLocked redials if update changes an assignment.
func (c *Client) updateTableLocked(update func(*voterTable)) {
	previous := c.table.assignments
	update(&c.table)
	if !slices.Equal(previous, c.table.assignments) {
		c.RefreshVoters()
	}
}

// replaceAssignments takes the table of this voter's own replica.
func (c *Client) replaceAssignments(assignments service.VoterAssignments) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.updateTableLocked(func(table *voterTable) { table.assignments = assignments })
}

// SuggestVoters takes the voters as a member with this cluster's ID states them. voters applies only without assignments.
// A member without hasLeader counts only until one with a leader has answered.
func (c *Client) SuggestVoters(assignments service.VoterAssignments, voters []service.Endpoint, hasLeader bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.updateTableLocked(func(table *voterTable) {
		switch isVersion3 := len(assignments) == 0; {
		case isVersion3 && len(voters) == 0, !hasLeader && table.isConfirmed:
		case isVersion3:
			table.assignments = table.convertEndpoints(voters)
		case hasLeader:
			table.merge(assignments, true)
		default:
			table.assignments = assignments
		}
		table.lastEncoded = ""
	})
}

// recordAssignmentsLocked takes an admitted announcement of voter.
func (c *Client) recordAssignmentsLocked(voter string, received announcement) {
	term := received.getLeaderTerm()
	if term == 0 || term < c.table.term {
		return
	}
	isCurrent, encoded := term > c.table.term || voter == received.Leader, cmp.Or(received.assignments, received.voterAddresses)
	c.table.term = term
	if c.config.IsVoter || encoded == "" || encoded == c.table.lastEncoded {
		return
	}
	c.updateTableLocked(func(table *voterTable) {
		if received.assignments != "" {
			table.merge(service.DecodeVoterAssignments(wire.NewDecoder([]byte(encoded))), isCurrent)
		} else if isCurrent {
			table.assignments, table.isConfirmed = table.convertEndpoints(decodeVoterAddresses(encoded)), true
		}
		if table.lastEncoded = ""; isCurrent {
			table.lastEncoded = encoded
		}
	})
}

// ListAssignments returns the voters by slot, as far as this member knows them. The result must not be modified.
func (c *Client) ListAssignments() service.VoterAssignments {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.table.assignments
}

// ListVoters returns the voters at the addresses that this member dials, sorted by name.
func (c *Client) ListVoters() []service.Endpoint {
	voters := slices.DeleteFunc(c.ListAssignments().ListEndpoints(), func(voter service.Endpoint) bool { return voter.Address == "" })
	slices.SortFunc(voters, func(a, b service.Endpoint) int { return cmp.Compare(a.Name, b.Name) })
	return voters
}

// HasLostLeader reports whether no leader has been known for longer than a failover takes.
func (c *Client) HasLostLeader() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return !c.forwarder.GetLeadership().HasQuorum && clock.Now().Sub(c.leaderSeenAt) >= leaderLossDelay
}

// GetOrigin returns the leader that this member follows, or nil.
func (c *Client) GetOrigin() *service.LeaderIdentity {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	leadership := c.forwarder.GetLeadership()
	peer := c.peers[leadership.Leader]
	if peer.getAddress() == "" {
		return nil
	}
	return &service.LeaderIdentity{Leader: service.Endpoint{Name: peer.name, Address: peer.address}, Commit: leadership.Commit}
}

// checkLeaderProcessLocked redials the leader's name if that process keeps denying that it leads.
// Two processes can share a host name, and the connection may predate the change of its record.
func (c *Client) checkLeaderProcessLocked(now clock.Instant, voter string, received announcement) {
	term, leader := received.getLeaderTerm(), c.peers[received.Leader]
	switch {
	case term == 0 || term < c.table.term || leader == nil || leader.conn == nil:
	case voter == leader.name:
		leader.disputedTerm, leader.disputeDelay = 0, 0
	case leader.admission.latest.Leader == leader.name && leader.admission.latest.Term >= term:
	case leader.disputedTerm != term:
		leader.disputedTerm, leader.disputedAt = term, now
	case now.Sub(leader.disputedAt) >= disputeBackoff.GetDelay(leader.disputeDelay):
		leader.disputedAt, leader.disputeDelay = now, disputeBackoff.GetDelay(leader.disputeDelay)
		leader.disconnect(errLeadershipDisputed)
	}
}

// getLeaderTerm returns the term of the leader that the announcement reports, or 0.
func (a *announcement) getLeaderTerm() event.Term {
	if a.Leader == "" || !a.HasQuorum {
		return 0
	}
	return a.Term
}
