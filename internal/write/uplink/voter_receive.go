package uplink

import (
	"fmt"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/memory/capacity"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/write/forward"
)

func (c *Client) receiveFrames(conn *transport.Conn, voter string, processNonce uint64) error {
	// The replies of one read share one acquisition of the mutex.
	var replies []forward.Reply
	deliverReplies := func(now clock.Instant) {
		for _, reply := range replies {
			c.forwarder.ReceiveReply(now, voter, reply)
		}
		replies = replies[:0]
	}
	for {
		frame, err := conn.Receive()
		if err != nil {
			return err
		}
		switch frame.Kind {
		case kindReply, kindMarkedReply:
			reply, err := decodeReplyFrame(frame)
			if err != nil {
				return err
			}
			if replies = append(replies, reply); !conn.HasBufferedFrame() || len(replies) == maxReplyGroupCount {
				c.applyInput(deliverReplies)
			}
		case kindClock:
			stated, err := decodeInstant(frame.Payload)
			if err != nil {
				return err
			}
			c.applyInput(func(now clock.Instant) {
				c.peers[voter].clock.observeStatement(now, stated)
				deliverReplies(now)
			})
		case kindAnnouncement:
			received, err := c.verifyAnnouncement(frame.Payload)
			if err != nil {
				return err
			}
			if processNonce != 0 && !received.clusterID.IsZero() && received.incarnationNonce != processNonce {
				return errUnacceptedProcess
			}
			c.applyInput(func(now clock.Instant) {
				deliverReplies(now)
				err = c.deliverAnnouncement(now, voter, received)
			})
			if replies = capacity.Trim(replies); err != nil {
				return err
			}
		case kindProbe:
			if len(replies) > 0 {
				c.applyInput(deliverReplies)
			}
			if err := c.echoProbe(conn, voter, frame.Payload); err != nil {
				return err
			}
		case kindLogPositionReply, kindLogPositionUnreadable:
			// A voter that cannot read the batch from its archive repeats the requested position. Equal cluster IDs then stand for the comparison.
			stated, err := decodeLogPosition(frame.Payload)
			if err != nil {
				return err
			}
			c.applyInput(func(now clock.Instant) {
				deliverReplies(now)
				if err = c.checkLogPositionReplyLocked(c.peers[voter], stated); err == nil {
					err = c.deliverAnnouncement(now, voter, c.peers[voter].admission.latest)
				}
			})
			if err != nil {
				return err
			}
		default:
			return fmt.Errorf("unexpected frame kind %d", frame.Kind)
		}
	}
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
	c.recordAssignmentsLocked(voter, admitted)
	c.checkLeaderProcessLocked(now, voter, admitted)
	if voter == view.Leader {
		c.relay.isLeaderRemote = !c.peers[voter].conn.IsLocal()
		c.forwarder.TrimQueues() // An idle member has no other periodic input.
	}
	c.updateRelay(now)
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

func decodeReplyFrame(frame transport.Frame) (forward.Reply, error) {
	reply, err := decodeReply(frame.Payload)
	reply.IsMarked = frame.Kind == kindMarkedReply
	return reply, err
}
