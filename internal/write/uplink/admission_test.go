package uplink

import (
	"slices"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

func (c *testCluster) setCommit(commit event.LogPosition) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.leadership.Commit = commit
}

func TestLeaderOfForkWithHigherTermIsNotUsed(t *testing.T) {
	for name, forkIndex := range map[string]event.Index{"shorter": 1, "longer": 100} {
		t.Run(name, func(t *testing.T) {
			cluster, fork := newTestCluster(t), newTestCluster(t)
			fork.setCommit(event.LogPosition{Index: forkIndex, EndOffset: event.Offset(forkIndex), Checksum: 7})
			fork.checksum.Store(7)
			fork.electLeader("c")
			gateway := cluster.startGateway(t.Context())
			requireOffset(t, startAppend(gateway, "second"), 1)
			_, err := gateway.ConfirmCommit(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			cluster.mutex.Lock()
			cluster.assignments[2].Address = fork.listVoters()[2].Address
			cluster.mutex.Unlock()
			cluster.voters["a"].server.Announce()
			waitUntil(t, "the gateway warns", func() bool {
				return slices.Contains(gateway.ListWarnings(), service.DescribeForeignMember(fork.listVoters()[2]))
			})
			requireOffset(t, startAppend(gateway, "third"), 2)
			if leadership := gateway.GetLeadership(); leadership.Leader != "a" || fork.voters["c"].copyCount.Load() > 0 {
				t.Errorf("the gateway follows %+v, and the fork has received %d appends", leadership, fork.voters["c"].copyCount.Load())
			}
		})
	}
}

// Two processes share the address of b, as they do when its host name has moved to a new machine.
func TestProcessThatDeniesItsLeadershipIsRedialed(t *testing.T) {
	cluster := newTestCluster(t)
	gateway := cluster.startGateway(t.Context())
	b := cluster.voters["b"]
	waitUntil(t, "the gateway is connected to b", func() bool { return b.gatewayConn.Load() != nil })
	oldConn := b.gatewayConn.Load()
	b.isOutdated.Store(true)
	cluster.electLeader("b")
	waitUntil(t, "the gateway redials b", func() bool { return b.gatewayConn.Load() != oldConn })
	b.isOutdated.Store(false)
	b.server.Announce()
	// After forward.NoQuorumTimeout without a route, the gateway would refuse the append instead of holding it.
	waitUntil(t, "the gateway has a route to b", func() bool { return gateway.GetLeadership().Leader == "b" && gateway.GetLeadership().HasQuorum })
	requireOffset(t, startAppend(gateway, "second"), 1)
}

func TestOnlyALeadersOwnCommitBecomesTheAnchor(t *testing.T) {
	for _, leader := range []string{"", "unconnected"} {
		requireCommitIgnored(t, leader)
	}
}

func requireCommitIgnored(t *testing.T, leader string) {
	cluster := newTestCluster(t)
	gateway := cluster.startGateway(t.Context())
	forkCommit := event.LogPosition{Index: 100, EndOffset: 100, Checksum: 7}
	cluster.mutex.Lock()
	cluster.leadership = service.Leadership{Term: cluster.leadership.Term + 1, Leader: leader, HasQuorum: leader != "", Commit: forkCommit}
	cluster.mutex.Unlock()
	for _, voter := range cluster.voters {
		voter.server.Announce()
	}
	var anchor event.LogPosition
	waitUntil(t, "the gateway has received the fork's commit", func() bool {
		gateway.mutex.Lock()
		defer gateway.mutex.Unlock()
		anchor = gateway.getAnchorLocked()
		return gateway.peers["a"].admission.latest.Commit == forkCommit
	})
	if anchor == forkCommit {
		t.Errorf("the anchor is %+v, expected the last commit that had a leader", anchor)
	}
}

func TestVoterThatCannotReadTheAnchorIsAdmitted(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	gateway := cluster.newClient("gateway")
	gateway.SetLog(fixedLog{position: event.LogPosition{Index: 5, EndOffset: 5}})
	cluster.setCommit(event.LogPosition{Index: 100, EndOffset: 100})
	cluster.unreadableIndex.Store(50)
	cluster.goroutines.Go(func() { gateway.Run(t.Context()) })
	requireOffset(t, startAppend(gateway, "first"), 100)
}

type fixedLog struct {
	CommittedLog
	position event.LogPosition
}

func (l fixedLog) LogPosition() event.LogPosition { return l.position }

func TestRepeatedPositionDoesNotOutweighFailedComparison(t *testing.T) {
	anchor := event.LogPosition{Index: 5, EndOffset: 5}
	peer := &voterPeer{hasFailedComparison: true, admission: voterAdmission{requested: anchor}}
	if err := new(Client).checkLogPositionReplyLocked(peer, anchor, true); !isOtherHistory(err) || peer.admission.isAdmitted {
		t.Errorf("the error is %v, and isAdmitted is %t; expected a refusal", err, peer.admission.isAdmitted)
	}
}
