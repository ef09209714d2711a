package uplink

import (
	"fmt"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/memory/capacity"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/write/block"
)

func (c *Client) receiveFrames(conn *transport.Conn, voter string, processNonce uint64) error {
	for reply := new(block.Reply); ; {
		frame, err := conn.Receive()
		if err != nil {
			return err
		}
		isAppendReply, err := decodeAppendReply(frame, reply)
		if err == nil && isAppendReply {
			c.applyInput(func(now clock.Instant) { c.forwarder.ReceiveBlockReply(now, voter, reply) })
		} else if err == nil {
			err = c.handleVoterFrame(conn, voter, processNonce, frame)
			reply.Runs = capacity.Trim(reply.Runs[:0])
		}
		if err != nil {
			return err
		}
	}
}

func (c *Client) handleVoterFrame(conn *transport.Conn, voter string, processNonce uint64, frame transport.Frame) error {
	switch frame.Kind {
	case kindReply, kindMarkedReply:
		reply, err := decodeReply(frame.Payload)
		if err == nil {
			c.applyInput(func(now clock.Instant) { c.forwarder.ReceiveReply(now, voter, reply) })
		}
		return err
	case kindClock:
		stated, err := decodeInstant(frame.Payload)
		if err == nil {
			c.applyInput(func(now clock.Instant) { c.peers[voter].clock.observeStatement(now, stated) })
		}
		return err
	case kindAnnouncement:
		received, err := c.verifyAnnouncement(frame.Payload)
		if err != nil {
			return err
		}
		if processNonce != 0 && !received.clusterID.IsZero() && received.incarnationNonce != processNonce {
			return errUnacceptedProcess
		}
		c.applyInput(func(now clock.Instant) { err = c.deliverAnnouncement(now, voter, received) })
		return err
	case kindProbe:
		return c.echoProbe(conn, voter, frame.Payload)
	case kindLogPositionReply, kindLogPositionUnreadable:
		// A voter that cannot read the batch from its archive, or has trimmed it, repeats the requested position. Equal cluster IDs then stand for the comparison.
		stated, err := decodeLogPosition(frame.Payload)
		if err != nil {
			return err
		}
		c.applyInput(func(now clock.Instant) {
			if err = c.checkLogPositionReplyLocked(c.peers[voter], stated, frame.Kind == kindLogPositionUnreadable); err == nil {
				err = c.deliverAnnouncement(now, voter, c.peers[voter].admission.latest)
			}
		})
		return err
	}
	return fmt.Errorf("unexpected frame kind %d", frame.Kind)
}

// verifyAnnouncement returns an empty view unless the voter is known to be in this member's cluster.
func (c *Client) verifyAnnouncement(payload []byte) (announcement, error) {
	received, err := decodeAnnouncement(payload)
	if err != nil {
		return announcement{}, err
	}
	if identity := c.config.Dialer.Identity; received.clusterID.IsZero() || received.clusterID != identity.ClusterID() {
		return announcement{}, identity.CheckClusterID(received.clusterID)
	}
	return received, nil
}

func (c *Client) deliverAnnouncement(now clock.Instant, voter string, received announcement) error {
	admitted, err := c.admitAnnouncementLocked(c.peers[voter], received)
	if err != nil {
		return err
	}
	view, previousTerm := admitted.Announcement, c.table.term
	if c.forwarder.GetLeadership().HasQuorum {
		c.leaderSeenAt = now
	}
	c.forwarder.ReceiveAnnouncement(now, voter, view)
	if c.peers[voter].conn.Version() < wire.Version4 {
		c.forwarder.ReceiveBlockReply(now, voter, &block.Reply{}) // That version states no credit.
	}
	c.recordAssignmentsLocked(voter, admitted)
	c.checkLeaderProcessLocked(now, voter, admitted)
	if voter == view.Leader {
		c.relay.isLeaderRemote = !c.peers[voter].conn.IsLocal()
		c.forwarder.TrimQueues() // An idle member has no other periodic input.
	}
	c.relay.updateTarget(now)
	c.reportVerdictLocked(now)
	// Each announcement of the leader postpones the timer, so that it never fires on an idle member.
	c.timerDeadline = clock.Never
	if leader := c.peers[view.Leader]; leader != nil && leader.conn == nil {
		// A dial that began while that host was silent would repeat its SYN only after a second.
		if previousTerm > 0 && c.table.term > previousTerm && leader.disconnect != nil {
			leader.disconnect(errElected)
		}
		leader.redialNow.Notify()
	}
	return nil
}
