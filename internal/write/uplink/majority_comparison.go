package uplink

import (
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// majorityComparison is the state of one connection for admitting voters whose batch at the anchor is in an
// unreadable archive. Such a voter must hold a newer anchor, or else have a commit position that a majority
// of the voters hold. Only voters at the addresses that this member's last leader or its seeds stated count, so a copy of
// the cluster would need most of those addresses, with which it would capture a new member too.
type majorityComparison struct {
	// isAnchorUnreadable is true if the voter cannot read the batch of voterAdmission.requested.
	isAnchorUnreadable bool
	// retriedAnchors are those for which the voter was sent kindLogPositionRetry.
	retriedAnchors []event.LogPosition
	// candidate is the voter's commit position that the others are asked for, or zero.
	candidate event.LogPosition
	// replies has the voter's log position at the index of each candidate that it was asked for. It is zero until the reply.
	replies map[event.Index]event.LogPosition
}

// recordReply reports whether stated answers a request for a candidate.
func (m *majorityComparison) recordReply(stated event.LogPosition) bool {
	previous, isRequested := m.replies[stated.Index]
	if !isRequested || previous.Index != 0 {
		return false
	}
	m.replies[stated.Index] = stated
	return true
}

func (c *Client) recordUnreadableLogPositionLocked(peer *voterPeer, requested event.LogPosition) {
	if comparison := &peer.admission.comparison; requested == peer.admission.requested && !comparison.isAnchorUnreadable {
		comparison.isAnchorUnreadable = true
		// The comparison may never finish, so the voter keeps reading until the archive returns.
		comparison.retriedAnchors = append(comparison.retriedAnchors, requested)
		queueMessage(peer.conn, kindLogPositionRetry, encodeLogPosition, requested)
		peer.conn.FlushAsync()
	}
	delete(peer.admission.comparison.replies, requested.Index)
	for _, other := range c.peers {
		if other.admission.comparison.candidate == requested {
			other.admission.comparison.candidate = event.LogPosition{}
		}
	}
	c.compareWithMajorityLocked()
}

// compareWithMajorityLocked advances the admission of each voter that cannot read its anchor.
func (c *Client) compareWithMajorityLocked() {
	for _, peer := range c.peers {
		state := &peer.admission
		if peer.conn == nil || state.isAdmitted || !state.comparison.isAnchorUnreadable {
			continue
		}
		if anchor := c.getAnchorLocked(); anchor.Index > state.requested.Index {
			state.requested, state.comparison.isAnchorUnreadable, state.comparison.candidate = anchor, false, event.LogPosition{}
			peer.requestLogPosition(anchor)
			continue
		}
		if commit := state.latest.Commit; state.comparison.candidate.Index == 0 && commit.Index > state.requested.Index && commit.Term >= state.requested.Term {
			state.comparison.candidate = commit
		}
		// A voter's own replica supplies a newer anchor.
		if !c.config.IsVoter && state.comparison.candidate.Index > 0 && c.isComparableLocked(peer) &&
			c.countHoldersLocked(peer) > len(c.stated.byName)/2 {
			c.admitVoterLocked(peer)
			_ = peer.conn.Queue(kindPing) // The queue is still almost empty. The reply is an announcement.
			peer.conn.FlushAsync()
		}
	}
}

func (c *Client) isComparableLocked(peer *voterPeer) bool {
	return peer.conn != nil && peer.conn.Version() >= wire.Version3 && peer.dialedAddress == c.stated.byName[peer.name] &&
		(peer.admission.isAdmitted || peer.admission.comparison.isAnchorUnreadable)
}

// countHoldersLocked counts the voters that hold the candidate of examined, and asks those that have not been asked.
func (c *Client) countHoldersLocked(examined *voterPeer) (holderCount int) {
	candidate := examined.admission.comparison.candidate
	for _, peer := range c.peers {
		comparison := &peer.admission.comparison
		switch stated, isRequested := comparison.replies[candidate.Index]; {
		case !c.isComparableLocked(peer):
		case peer == examined, stated == candidate:
			holderCount++
		case !isRequested:
			if comparison.replies == nil {
				comparison.replies = map[event.Index]event.LogPosition{}
			}
			comparison.replies[candidate.Index] = event.LogPosition{}
			peer.requestLogPosition(candidate)
		}
	}
	return holderCount
}

func (l *voterPeer) requestLogPosition(expected event.LogPosition) {
	queueMessage(l.conn, kindLogPositionRequest, encodeLogPosition, expected)
	l.conn.FlushAsync()
}
