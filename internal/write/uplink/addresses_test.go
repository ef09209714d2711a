package uplink

import (
	"slices"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

func waitUntilNonceIsKnown(t *testing.T, client *Client, voter string) {
	t.Helper()
	waitUntil(t, "the client has the incarnation of "+voter, func() bool {
		client.mutex.Lock()
		defer client.mutex.Unlock()
		return client.peers[voter] != nil && client.peers[voter].incarnationNonce != 0
	})
}

// moveVoters restarts a and b at new addresses, and elects b.
func (c *testCluster) moveVoters() {
	for _, name := range []string{"a", "b"} {
		previous := c.voters[name]
		c.startVoter(name, testClusterID)
		previous.stop()
		<-previous.stopped
	}
	c.electLeader("b")
	c.statedVoters.Store(new(c.listVoters()))
}

func TestVoterWithKnownIncarnationConfirmsFirstLeader(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	cluster.statedVoters.Store(new(cluster.listVoters()))
	cluster.mutex.Lock()
	cluster.leadership.Leader, cluster.leadership.HasQuorum = "", false
	cluster.mutex.Unlock()
	gateway := cluster.startClient(t.Context(), "gateway")
	waitUntilNonceIsKnown(t, gateway, "c")
	cluster.voters["c"].isOutdated.Store(true)
	cluster.moveVoters()
	cluster.voters["c"].isOutdated.Store(false)
	cluster.voters["c"].server.Announce()
	requireOffset(t, startAppend(gateway, "first"), 0)
}

// With another incarnation, c may be the voter of a copy at its namesake's address.
func TestVoterWithNewIncarnationConfirmsNoMove(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	original := cluster.listVoters()
	cluster.statedVoters.Store(&original)
	gateway := cluster.startGateway(t.Context())
	waitUntilNonceIsKnown(t, gateway, "c")
	remaining := cluster.voters["c"]
	remaining.isOutdated.Store(true)
	setNonce := func(nonce uint64) {
		// The mutex keeps one announcement from combining the states before and after.
		remaining.server.mutex.Lock()
		defer remaining.server.mutex.Unlock()
		remaining.incarnationNonce.Store(nonce)
	}
	setNonce(0)
	cluster.moveVoters()
	setNonce(2)
	remaining.isOutdated.Store(false)
	remaining.server.Announce()
	waitUntil(t, "the gateway rejects c, and does not list it", func() bool {
		if stated := gateway.GetStatedVoters(); stated.Contradicts(original) {
			t.Fatalf("the gateway has the voters %v, expected %v", stated, original)
		}
		return slices.Contains(gateway.ListWarnings(), service.DescribeForeignMember(original[2])) && !slices.Contains(gateway.ListVoters(), original[2])
	})
	gateway.SuggestVoters(cluster.listVoters())
	requireOffset(t, startAppend(gateway, "second"), 1)
}

func TestVoterIgnoresLeaderOfCopyAtAPeersAddress(t *testing.T) {
	t.Parallel()
	cluster, duplicate := newTestCluster(t), newTestCluster(t)
	config := cluster.newClient("b").config
	config.IsVoter = true
	voter := NewClient(config)
	voter.SetOrigin(append(duplicate.listVoters()[:1], cluster.listVoters()[1:]...), event.LogPosition{})
	_ = config.Dialer.Identity.AdoptClusterID(testClusterID)
	payload := wire.Encoder{}
	received := announcement{clusterID: testClusterID, featureLevel: wire.FeatureLevel2, voterAddresses: encodeVoterAddresses(duplicate.listVoters())}
	received.Leadership = service.Leadership{Term: 9, Leader: "a", HasQuorum: true}
	encodeAnnouncement(&payload, received)
	voter.peers["a"] = &voterPeer{name: "a"}
	if verified, err := voter.verifyAnnouncement("a", payload.Buffer); err != nil || verified.Leader != "" {
		t.Errorf("verifyAnnouncement returned %+v and %v, expected no leader and no error", verified, err)
	}
	voter.SuggestVoters(duplicate.listVoters())
	if verified, err := voter.verifyAnnouncement("a", payload.Buffer); err != nil || verified != received {
		t.Errorf("after the replica's suggestion, verifyAnnouncement returned %+v and %v, expected %+v", verified, err, received)
	}
}
