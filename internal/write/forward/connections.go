package forward

import (
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
)

func (f *Forwarder[Token]) getBusyPingDelay() time.Duration {
	if f.routeLatency.GetMean() == 0 {
		return busyPingDelay
	}
	return f.routeLatency.GetTimeout()
}

// Connect reports a new connection to voter, which replaces any earlier one. The voter is
// expected to send an announcement without being asked.
func (f *Forwarder[Token]) Connect(now clock.Instant, voter string) {
	f.Disconnect(now, voter)
	f.router.conns = append(f.router.conns, &voterConn{voter: voter, lastMessageAt: now, stallAt: now.Add(stallTimeout), probeAt: clock.Never})
}

// SetRoundTrip states how long a round trip took while the connection to voter was opened.
func (f *Forwarder[Token]) SetRoundTrip(voter string, roundTrip time.Duration) {
	f.router.findConn(voter).roundTrip = roundTrip
}

// Disconnect reports that the connection to voter has ended.
func (f *Forwarder[Token]) Disconnect(now clock.Instant, voter string) {
	f.router.removeConn(voter, now)
	f.updateRoute(now, now)
}

// ReceiveAnnouncement handles voter's statement of who leads. It is ignored unless voter is connected.
func (f *Forwarder[Token]) ReceiveAnnouncement(now clock.Instant, voter string, view Announcement) {
	conn := f.router.findConn(voter)
	if conn == nil {
		return
	}
	f.router.setView(now, conn, view)
	f.observeCommit(view.Commit)
	if view.IsBusy {
		f.leaderBusyUntil = now.Add(busyDuration)
	}
	f.updateRoute(now, now.Add(-quorumLossDelay))
	if f.isUrgent(now) && now >= f.urgentPingAt {
		f.urgentPingAt = now.Add(AnnouncementInterval / 2)
		f.pingVoters(now)
	}
	f.removeLostBlocks(now)
	f.recordContact(now, voter)
}

func (f *Forwarder[Token]) recordContact(now clock.Instant, voter string) {
	if conn := f.router.findConn(voter); conn != nil {
		conn.lastMessageAt, conn.stallAt, conn.probeAt = now, clock.Never, clock.Never
	}
	if voter != f.route.voter {
		return
	}
	if f.needsRoute() {
		f.pingAt = now.Add(f.getBusyPingDelay())
	} else {
		f.pingAt = now.Add(idlePingDelay)
	}
}

// updateRoute resends every pending attempt, in order, if the route has changed. If the route
// is lost or replaced, failedAt estimates when it last worked.
func (f *Forwarder[Token]) updateRoute(now, failedAt clock.Instant) {
	selected := f.router.selectRoute(now, f.route)
	if selected == f.route {
		return
	}
	f.route, f.routeStart, f.previousRouteFailedAt = selected, now, failedAt
	f.pingAt, f.searchDelay = min(f.pingAt, now.Add(busyPingDelay)), 0
	f.releaseRouteBlocks()
	f.relay.delayCheck.pingedAt = clock.Never
	if !selected.exists() {
		f.refusalStart = failedAt.Add(NoQuorumTimeout)
		return
	}
	f.queue.Window.StartRoute(f.router.findConn(selected.voter).roundTrip)
	f.peers.clearUnsent()
	for a := range f.pending.all.IterateElements {
		if !a.isRelayed {
			f.resendAttempt(now, a)
		}
	}
}

// needsRoute reports whether an attempt waits for the route, and not for the relay.
func (f *Forwarder[Token]) needsRoute() bool {
	count := f.pending.all.Len() - f.pending.relayedCount
	if f.pending.relayedCount > 0 {
		count -= f.queue.GetQueuedCount()
	}
	return count > 0
}

// isCommitStalled returns IsCommitStalled of the latest announcement on the route.
func (f *Forwarder[Token]) isCommitStalled() bool {
	conn := f.router.findConn(f.route.voter)
	return conn != nil && conn.view.IsCommitStalled
}

// isLeaderServing reports whether the route's voter answers pings and announces no stall. It is
// valid only while attempts are in flight, because an idle route is pinged less often.
func (f *Forwarder[Token]) isLeaderServing(now clock.Instant) bool {
	conn := f.router.findConn(f.route.voter)
	return conn != nil && !conn.view.IsCommitStalled && now.Sub(conn.lastMessageAt) < 2*f.getBusyPingDelay()
}

// isUrgent reports whether this member is one of the few that carry a busy leader's load. A new
// leader needs tens of milliseconds to announce itself to all the others, so such a member pings
// the voters after each of the leader's announcements.
func (f *Forwarder[Token]) isUrgent(now clock.Instant) bool {
	return f.IsLeaderBusy(now) && f.needsRoute()
}

// KernelProbe returns how overdue the acknowledgement of voter's kernel is, for a ping that was
// written sincePing ago. A paused process has a kernel that acknowledges.
type KernelProbe func(voter string, sincePing time.Duration) time.Duration

// ProbeKernels examines the connections with an unanswered ping that are due. The driver calls it
// before each Tick, which then redials the silent ones.
func (f *Forwarder[Token]) ProbeKernels(now clock.Instant, getSilence KernelProbe) {
	for _, conn := range f.router.conns {
		if now >= conn.probeAt && getSilence(conn.voter, now.Sub(conn.pingedAt)) >= kernelSilenceTimeout {
			conn.stallAt = now
		}
	}
}

func (f *Forwarder[Token]) tickConns(now clock.Instant) {
	if now >= f.router.getDeadline() {
		f.updateRoute(now, f.removeStalledConns(now))
	}
	if now >= f.pingAt {
		if f.pingAt = now.Add(idlePingDelay); !f.route.exists() && f.needsRoute() {
			f.searchDelay = searchBackoff.GetDelay(f.searchDelay)
			f.pingAt = now.Add(f.searchDelay)
		}
		f.pingVoters(now)
	}
}

// pingVoters pings all voters together. If this member is partitioned, all connections then stall together,
// and an old announcement on a dead connection never becomes an indirect route.
func (f *Forwarder[Token]) pingVoters(now clock.Instant) {
	f.effects.ArePingsUrgent = f.isUrgent(now)
	for _, conn := range f.router.conns {
		conn.stallAt = min(conn.stallAt, now.Add(stallTimeout))
		if conn.probeAt == clock.Never {
			conn.pingedAt, conn.probeAt = now, now.Add(2*probeInterval)
		}
		f.effects.Pings = append(f.effects.Pings, conn.voter)
	}
}

// removeStalledConns returns when the route last worked, which is now unless its connection stalled.
func (f *Forwarder[Token]) removeStalledConns(now clock.Instant) (failedAt clock.Instant) {
	failedAt = now
	for _, conn := range slices.Clone(f.router.conns) {
		if now >= conn.probeAt {
			conn.probeAt = now.Add(probeInterval)
		}
		switch {
		case now < conn.stallAt:
		case clock.MeasurePause(now, conn.stallAt) > 0:
			conn.stallAt = now.Add(resumeDelay)
		default:
			if conn.voter == f.route.voter {
				if failedAt = conn.lastMessageAt; failedAt < f.routeStart {
					failedAt = f.previousRouteFailedAt
				}
			}
			f.router.removeConn(conn.voter, conn.lastMessageAt)
			f.effects.Redials = append(f.effects.Redials, conn.voter)
		}
	}
	return failedAt
}
