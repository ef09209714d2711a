package uplink

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/net/transport"
)

// errForeignHistory ends the connection to a voter whose log lacks a batch that the cluster committed.
var errForeignHistory = errors.New("the voter holds another history")

func isOtherHistory(err error) bool {
	return errors.Is(err, errForeignHistory) || errors.Is(err, transport.ErrClusterMismatch)
}

// CommittedLog is a member's own view of the committed log.
type CommittedLog interface {
	LogPosition() event.LogPosition
	// AwaitLogPosition waits until index is committed, and returns the log position that ends there.
	AwaitLogPosition(ctx context.Context, index event.Index) (event.LogPosition, error)
}

// voterAdmission withholds the announcements of one connection until the voter has shown that it holds
// the anchor, the highest log position that this member knows its cluster to have committed. Voters that have all
// returned from images keep the cluster ID, and their leader would capture every member with one higher term.
// The proof is made when the connection opens, so a failover does not wait for it.
type voterAdmission struct {
	isAdmitted bool
	// requested is the anchor whose index the voter was asked for, or zero.
	requested event.LogPosition
	// latest is the voter's last announcement.
	latest announcement
}

// getAnchorLocked ignores announcements on a voter, whose own replica knows better.
func (c *Client) getAnchorLocked() event.LogPosition {
	var anchor event.LogPosition
	if c.log != nil {
		anchor = c.log.LogPosition()
	}
	if announced := c.forwarder.GetLeadership().Commit; !c.config.IsVoter && announced.Index > anchor.Index {
		anchor = announced
	}
	return anchor
}

// admitAnnouncementLocked returns the part of received that the member may act on.
func (c *Client) admitAnnouncementLocked(peer *voterPeer, received announcement) (announcement, error) {
	state := &peer.admission
	if state.latest = received; !state.isAdmitted {
		if err := c.examineVoterLocked(peer); err != nil || !state.isAdmitted {
			return announcement{}, err
		}
	}
	// A voter on a fork's directory may hold the anchor too, and may name the real leader. If its commit
	// became the next anchor, this member would reject every voter of its own cluster.
	if received.Leader != peer.name {
		received.Commit = event.LogPosition{}
	}
	c.config.Dialer.Identity.RaiseFeatureLevel(received.featureLevel)
	return received, nil
}

func (c *Client) examineVoterLocked(peer *voterPeer) error {
	state, anchor := &peer.admission, c.getAnchorLocked()
	switch view := state.latest; {
	case view.clusterID.IsZero():
	case anchor.Index == 0 && view.Leader != "", anchor.Index > 0 && view.Commit == anchor:
		c.admitVoterLocked(peer)
	case view.Leader == peer.name && view.HasQuorum && view.Term > anchor.Term && view.Commit.Index < anchor.Index:
		return fmt.Errorf("%w: it leads term %d with a log that ends at batch %d, and batch %d was committed in term %d",
			errForeignHistory, view.Term, view.Commit.Index, anchor.Index, anchor.Term)
	case anchor.Index > 0 && state.requested.Index == 0:
		state.requested = anchor
		queueMessage(peer.conn, kindLogPositionRequest, encodeLogPosition, anchor)
		peer.conn.FlushAsync()
	}
	return nil
}

// admitVoterLocked also sends the receipt key, with which a leader vouches for a relayed receipt.
func (c *Client) admitVoterLocked(peer *voterPeer) {
	peer.admission.isAdmitted, peer.foreignAddress, peer.hasFailedComparison = true, "", false
	queueMessage(peer.conn, kindReceiptKey, (*wire.Encoder).PutRaw, c.receiptKey[:])
	if c.config.ReportSlowness != nil {
		_ = peer.conn.Queue(kindProbeRequest) // The queue is still almost empty.
	}
	peer.conn.FlushAsync()
}

// checkLogPositionReplyLocked admits the voter if stated is the anchor that it was asked for.
// If isUnreadable, stated only repeats the request, and so cannot outweigh a failed comparison.
func (c *Client) checkLogPositionReplyLocked(peer *voterPeer, stated event.LogPosition, isUnreadable bool) error {
	if isUnreadable && peer.hasFailedComparison {
		return fmt.Errorf("%w: it failed the last comparison, and has trimmed or cannot read batch %d; if its data directory is right again, restart this member",
			errForeignHistory, stated.Index)
	}
	if expected := peer.admission.requested; expected.Index == 0 || stated != expected {
		return fmt.Errorf("%w: its batch %d has checksum %016x, expected batch %d with %016x",
			errForeignHistory, stated.Index, stated.Checksum, expected.Index, expected.Checksum)
	}
	c.admitVoterLocked(peer)
	return nil
}

// ListWarnings names the voters that are not used because they have another cluster ID or history.
func (c *Client) ListWarnings() (warnings []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, peer := range c.peers {
		if peer.foreignAddress != "" {
			warnings = append(warnings, service.DescribeForeignMember(service.Endpoint{Name: peer.name, Address: peer.foreignAddress}))
		}
	}
	slices.Sort(warnings)
	return warnings
}

// answerLogPositionRequest replies once this voter has committed the requested index, which may be never.
func (s *Server) answerLogPositionRequest(conn *transport.Conn, requested event.LogPosition, hasTimeout bool) {
	ctx, log := conn.Context(), s.config.Client.log
	if hasTimeout && log.LogPosition().Index >= requested.Index {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, logPositionReadTimeout)
		defer cancel()
	}
	kind := kindLogPositionReply
	stated, err := log.AwaitLogPosition(ctx, requested.Index)
	if hasTimeout && (errors.Is(err, context.DeadlineExceeded) || errors.Is(err, problem.Trimmed)) {
		kind, stated = kindLogPositionUnreadable, requested
	} else if err != nil {
		return
	}
	// The member acts on the announcement that it has withheld, so that one must be current.
	s.sendAnnouncement(conn)
	queueMessage(conn, kind, encodeLogPosition, stated)
	conn.FlushAsync()
}
