package uplink

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

// Gossip gives a name to the first process that claims it, which may be a duplicate or a member of
// a copy of the cluster. No message tells an idle cluster's copy from its successor, so a member dials
// the addresses that the voters themselves state, and those of SuggestVoters if it reaches no leader.
// Gossip's addresses apply only among voters of v0.1.0, which state none. Once a voter's own replica has
// had a leader, that replica states the addresses, and no announcement does.

// unconfirmedMoveAdvice follows the warning about a voter that checkAnnouncedVoters has rejected.
const unconfirmedMoveAdvice = "if most voters have moved, restart this member with their new addresses in --join"

var (
	errLeadershipDisputed = errors.New("other voters report that this name leads, and the connected process does not")
	errUnconfirmedMove    = fmt.Errorf("%w (%s)", errForeignHistory, unconfirmedMoveAdvice)
)

// statedAddresses is the voters' own account of where they listen. Client.mutex guards it.
type statedAddresses struct {
	// encoded is the field of the announcement that byName came from, and term that announcement's.
	encoded string
	term    event.Term
	byName  map[string]string
	// lineage has byName and the addresses that led to it. It is immutable.
	lineage service.VoterSet
	// isFromReplica is true after adoptReplicaAddresses.
	isFromReplica bool
	// usesGossip is true once a seed or a leader of v0.1.0 has been met. It has no effect while byName has an address.
	usesGossip bool
	// suggested holds the addresses from SuggestVoters.
	suggested map[string]string
}

// encodeVoterAddresses returns NAME=ADDRESS,... for the voters that have an address.
func encodeVoterAddresses(voters []service.Endpoint) string {
	var fields []string
	for _, voter := range voters {
		if voter.Address != "" {
			fields = append(fields, voter.Name+"="+voter.Address)
		}
	}
	return strings.Join(fields, ",")
}

func decodeVoterAddresses(encoded string) (voters service.VoterSet) {
	for field := range strings.SplitSeq(encoded, ",") {
		if name, address, isValid := strings.Cut(field, "="); isValid {
			voters = append(voters, service.Endpoint{Name: name, Address: address})
		}
	}
	return voters
}

func (s *statedAddresses) replaceAddresses(encoded string) {
	s.encoded, s.byName = encoded, map[string]string{}
	current := decodeVoterAddresses(encoded)
	for _, voter := range current {
		s.byName[voter.Name] = voter.Address
	}
	s.lineage = s.lineage.AddStatement(current)
}

// checkAnnouncedVoters rejects a leader if most of its voters have other addresses than the stated ones. The sender may be
// a copy's voter at its namesake's address, and no anchor excludes the copy of an idle cluster. Either of these proves a move instead:
//
//   - The sender has the incarnation with which it announced the stated addresses, so it has stayed verified since.
//   - The seeds, or a voter's own replica, have suggested the new addresses.
func (c *Client) checkAnnouncedVoters(voter string, received announcement) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	peer := c.peers[voter]
	if received.voterAddresses == c.stated.encoded || !c.stated.lineage.Contradicts(decodeVoterAddresses(received.voterAddresses)) {
		peer.incarnationNonce = cmp.Or(received.incarnationNonce, peer.incarnationNonce)
		return nil
	}
	if received.Leader == "" || received.incarnationNonce != 0 && received.incarnationNonce == peer.incarnationNonce {
		return nil
	}
	var suggested service.VoterSet
	for name, address := range c.stated.suggested {
		suggested = append(suggested, service.Endpoint{Name: name, Address: address})
	}
	if len(suggested) > 0 && !suggested.Contradicts(decodeVoterAddresses(received.voterAddresses)) {
		return nil
	}
	return fmt.Errorf("%w: it states the voters %.400q, expected most of %.400q", errUnconfirmedMove, received.voterAddresses, c.stated.encoded)
}

// GetStatedVoters omits the addresses that only gossip or a seed has suggested.
func (c *Client) GetStatedVoters() service.VoterSet {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.stated.lineage
}

// SetOrigin tells a client that has not found a leader yet where its cluster is: the addresses of
// some voters, and a log position that the cluster committed, which may be zero.
func (c *Client) SetOrigin(voters []service.Endpoint, commit event.LogPosition) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.stated.term == 0 && !c.stated.isFromReplica {
		c.stated.replaceAddresses(encodeVoterAddresses(voters))
		c.seedCommit = commit
		c.RefreshVoters()
	}
}

// UseGossipAddresses is for a member whose seeds run v0.1.0, and so name no voter. It applies until addresses are stated.
func (c *Client) UseGossipAddresses() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.stated.usesGossip = true
	c.RefreshVoters()
}

// adoptReplicaAddresses takes encoded, a result of encodeVoterAddresses, from this voter's own replica.
func (c *Client) adoptReplicaAddresses(encoded string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.stated.isFromReplica = true; encoded != c.stated.encoded {
		c.stated.replaceAddresses(encoded)
		c.RefreshVoters()
	}
}

// SuggestVoters names addresses to try if the stated ones lead to no leader. They must come from
// this process's own replica or from the addresses in --join, and never from gossip.
func (c *Client) SuggestVoters(voters []service.Endpoint) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, voter := range voters {
		if voter.Address != "" && voter.Address != c.stated.suggested[voter.Name] {
			c.stated.suggested[voter.Name] = voter.Address
			c.RefreshVoters()
		}
	}
}

// HasLostLeader reports whether no leader has been known for longer than a failover takes.
func (c *Client) HasLostLeader() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.hasLostLeaderLocked()
}

func (c *Client) hasLostLeaderLocked() bool {
	return !c.forwarder.GetLeadership().HasQuorum && clock.Now().Sub(c.leaderSeenAt) >= leaderLossDelay
}

// describeIgnoredAddressLocked returns "" unless only gossip knows another address of a voter that is needed.
func (c *Client) describeIgnoredAddressLocked(peer *voterPeer) string {
	if peer.conn != nil || peer.gossipAddress == "" || peer.gossipAddress == peer.address ||
		peer.gossipAddress == c.stated.suggested[peer.name] || !c.hasLostLeaderLocked() {
		return ""
	}
	return fmt.Sprintf("gossip lists %s at %s, which no voter and no address in --join confirms; if all voters have moved, restart this member with their new addresses",
		peer.name, peer.gossipAddress)
}

// ListVoters returns the voters at the addresses that this member dials, sorted by name. It omits those that checkAnnouncedVoters has rejected there.
func (c *Client) ListVoters() []service.Endpoint {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	voters := make([]service.Endpoint, 0, len(c.peers))
	for _, peer := range c.peers {
		if peer.address != "" && (!peer.isMoveUnconfirmed || peer.address != peer.foreignAddress) {
			voters = append(voters, service.Endpoint{Name: peer.name, Address: peer.address})
		}
	}
	slices.SortFunc(voters, func(a, b service.Endpoint) int { return cmp.Compare(a.Name, b.Name) })
	return voters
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

// recordAddressesLocked takes the addresses of the newest leader, or of the first voter that reports it.
// A voter of wire version 1 states none, which leaves them to gossip.
func (c *Client) recordAddressesLocked(voter string, received announcement) {
	term := received.getLeaderTerm()
	if term == 0 || term < c.stated.term || term == c.stated.term && voter != received.Leader {
		return
	}
	hasChanged := !c.stated.isFromReplica && received.voterAddresses != c.stated.encoded
	if c.stated.term = term; hasChanged {
		c.stated.replaceAddresses(received.voterAddresses)
	}
	if received.voterAddresses == "" && !c.stated.usesGossip {
		c.stated.usesGossip, hasChanged = true, true
	}
	for _, peer := range c.peers {
		hasChanged, peer.usesSuggestion = hasChanged || peer.usesSuggestion, false
	}
	if hasChanged {
		c.RefreshVoters()
	}
}

// selectAddressLocked returns "" for a voter that only gossip knows, except among voters of v0.1.0.
func (c *Client) selectAddressLocked(peer *voterPeer) string {
	stated, suggested := c.stated.byName[peer.name], c.stated.suggested[peer.name]
	switch {
	case len(c.stated.byName) == 0 && c.stated.usesGossip:
		return cmp.Or(peer.gossipAddress, suggested, peer.address)
	case peer.usesSuggestion:
		return cmp.Or(suggested, stated, peer.address)
	}
	return cmp.Or(stated, suggested, peer.address)
}

// alternateAddress follows a failed attempt to use peer.
func (c *Client) alternateAddress(peer *voterPeer) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.hasLostLeaderLocked() {
		peer.usesSuggestion = !peer.usesSuggestion
		peer.address = c.selectAddressLocked(peer)
	}
}

// checkLeaderProcessLocked redials the leader's name if that process keeps denying that it leads.
// Two processes can share a host name, and the connection may predate the change of its record.
func (c *Client) checkLeaderProcessLocked(now clock.Instant, voter string, received announcement) {
	term, leader := received.getLeaderTerm(), c.peers[received.Leader]
	switch {
	case term == 0 || term < c.stated.term || leader == nil || leader.conn == nil:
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
