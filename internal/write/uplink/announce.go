package uplink

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/write/block"
)

// Announce reports that the result of GetLeadership, the cluster ID or the assignments may have changed.
// It never blocks and does not call GetLeadership.
func (s *Server) Announce() { s.leadershipChanged.Notify() }

// Run sends announcements until ctx ends.
func (s *Server) Run(ctx context.Context) {
	var broadcastTimer, groupTimer <-chan time.Time
	isLeading, group := false, 0
	s.Announce()
	for {
		select {
		case <-s.leadershipChanged:
			s.refresh()
			wasLeading := isLeading
			leadership := s.config.GetLeadership()
			isLeading = leadership.HasQuorum && leadership.Leader == s.config.Identity.Name
			switch {
			case isLeading && !wasLeading && s.announceToUrgent():
				broadcastTimer = time.After(urgentLead)
			case isLeading || wasLeading:
				s.broadcastChange()
			case broadcastTimer == nil:
				broadcastTimer = time.After(replicaBroadcastDelay)
			}
			if !isLeading {
				groupTimer = nil
			} else if !wasLeading {
				groupTimer = time.Tick(groupInterval)
				s.forgetRoundTrips()
			}
		case <-broadcastTimer:
			broadcastTimer = nil
			s.broadcastChange()
		case <-s.loadSurged:
			s.measureLoad()
			s.broadcastChange()
		case <-groupTimer:
			group = (group + 1) % announcementGroupCount
			s.measureLoad()
			s.broadcastChange()
			s.announceToGroup(group)
		case <-ctx.Done():
			return
		}
	}
}

func (s *Server) countRemoteRead(frameCount int64) {
	s.remoteFrameCount.Add(frameCount)
	if s.remoteReadCount.Add(1) == surgeReadCount {
		s.loadSurged.Notify()
	}
}

// isMetered reports whether conn's packets count toward a busy leader, and whether it is told so.
func (s *Server) isMetered(conn *transport.Conn) bool {
	return s.config.HasFewThreads || !conn.IsLocal()
}

func (s *Server) measureLoad() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.load.ObserveInterval(clock.Now(), s.remoteReadCount.Swap(0), s.remoteFrameCount.Swap(0))
}

func (s *Server) addConnection(conn *transport.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.groups[conn] = s.connectionCount % announcementGroupCount
	s.connectionCount++
}

func (s *Server) removeConnection(conn *transport.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.groups, conn)
	delete(s.urgentUntil, conn)
	s.slowGateways.RemoveGateway(s.probedGateways[conn])
	delete(s.probedGateways, conn)
}

func (s *Server) markUrgent(conn *transport.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.urgentUntil[conn] = time.Now().Add(urgentDuration)
}

// announceToUrgent returns false if no connection is urgent.
func (s *Server) announceToUrgent() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.refreshLatest()
	maps.DeleteFunc(s.urgentUntil, func(_ *transport.Conn, until time.Time) bool { return time.Now().After(until) })
	for conn := range s.urgentUntil {
		s.sendLatest(conn)
	}
	return len(s.urgentUntil) > 0
}

func (s *Server) sendAnnouncement(conn *transport.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.refreshLatest()
	s.sendLatest(conn)
}

func (s *Server) broadcastChange() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.refreshLatest(); !s.needsBroadcast {
		return
	}
	s.needsBroadcast = false
	for conn := range s.groups {
		s.sendLatest(conn)
	}
}

func (s *Server) announceToGroup(group int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.refreshLatest()
	s.sendProbes(group)
	for conn, connectionGroup := range s.groups {
		if connectionGroup == group {
			s.sendLatest(conn)
		}
	}
}

// refresh gives this voter's own client new assignments without waiting for a broadcast.
func (s *Server) refresh() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.refreshLatest()
}

func (s *Server) refreshLatest() {
	previous := s.latest
	// The leadership is read first, because a voter adopts the cluster ID before it reports a leader.
	s.latest.Leadership = s.config.GetLeadership()
	s.latest.clusterID, s.latest.featureLevel = s.config.Identity.ClusterID(), s.config.Identity.FeatureLevel()
	if s.config.GetIncarnationNonce != nil {
		s.latest.incarnationNonce = s.config.GetIncarnationNonce()
	}
	if assignments := s.config.Leader.ListAssignments(); !slices.Equal(assignments, s.assignments) {
		var encoder wire.Encoder
		assignments.Encode(&encoder)
		s.assignments, s.latest.assignments = assignments, string(encoder.Buffer)
		s.latest.voterAddresses = encodeVoterAddresses(assignments.ListEndpoints())
		s.config.Client.replaceAssignments(assignments)
	}
	s.latest.IsBusy = s.load.IsBusy() && s.latest.Leader == s.config.Identity.Name
	s.latest.IsLeaderSilent = s.config.GetLeaderSilence() > leaderSilenceThreshold
	previous.Commit, previous.IsLeaderSilent = s.latest.Commit, s.latest.IsLeaderSilent
	s.needsBroadcast = s.needsBroadcast || s.latest != previous
}

func (s *Server) sendLatest(conn *transport.Conn) {
	latest := s.latest
	latest.IsBusy = latest.IsBusy && s.isMetered(conn)
	latest.IsSuperseded = latest.IsSuperseded && conn.Version() >= wire.Version5
	if conn.Version() < wire.Version4 {
		latest.assignments = ""
	} else {
		latest.voterAddresses = ""
	}
	if conn.Version() >= wire.Version4 {
		queueMessage(conn, kindClock, encodeInstant, clock.Now())
	}
	queueMessage(conn, kindAnnouncement, encodeAnnouncement, latest)
	if conn.Version() >= wire.Version4 && latest.HasQuorum && latest.Leader == s.config.Identity.Name {
		blockSender{conn}.QueueReply(&block.Reply{Credit: s.blocks.Grantor.GetCredit(clock.Now())})
	}
	conn.FlushAsync()
}
