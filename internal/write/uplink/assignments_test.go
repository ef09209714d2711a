package uplink

import (
	"maps"
	"slices"
	"testing"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/transport"
)

func (c *testCluster) moveVoter(previousName, name string) {
	c.voters[previousName].stop()
	delete(c.voters, previousName)
	c.startVoter(name, testClusterID)
}

func TestRemainingVoterAnnouncesLeaderWithNewNameAndAddress(t *testing.T) {
	cluster := newTestCluster(t)
	gateway := cluster.startGateway(t.Context())
	cluster.moveVoter("a", "a")
	cluster.moveVoter("b", "b2")
	cluster.electLeader("b2")
	requireOffset(t, startAppend(gateway, "second"), 1)
	waitUntil(t, "the gateway has forgotten b", func() bool {
		gateway.mutex.Lock()
		defer gateway.mutex.Unlock()
		return slices.Equal(slices.Sorted(maps.Keys(gateway.peers)), []string{"a", "b2", "c"})
	})
}

func TestSuggestionLeadsToVotersThatHaveAllMoved(t *testing.T) {
	cluster := newTestCluster(t)
	gateway := cluster.startGateway(t.Context())
	for _, voter := range cluster.voters {
		voter.stop()
		<-voter.stopped
	}
	for _, name := range []string{"a", "b", "c"} {
		cluster.startVoter(name, testClusterID)
	}
	cluster.electLeader("b")
	gateway.SuggestVoters(cluster.listAssignments(), nil, true)
	requireOffset(t, startAppend(gateway, "second"), 1)
}

func TestTableKeepsTheHighestGenerationThatCameWithALeader(t *testing.T) {
	newTable := func(firstGeneration uint32, firstAddress string, secondGeneration uint32, secondAddress string) service.VoterAssignments {
		return service.VoterAssignments{{Name: "a", Generation: firstGeneration, Address: firstAddress}, {Name: "b", Generation: secondGeneration, Address: secondAddress}}
	}
	client := NewClient(ClientConfig{Dialer: transport.Dialer{Identity: new(transport.Identity)}})
	for index, step := range []struct {
		stated, expected service.VoterAssignments
		version3Voters   []service.Endpoint
		hasLeader        bool
	}{
		{stated: newTable(9, "clone:1", 9, "clone:2"), expected: newTable(9, "clone:1", 9, "clone:2")},
		{stated: newTable(2, "new:1", 1, "old:2"), hasLeader: true, expected: newTable(2, "new:1", 1, "old:2")},
		{stated: newTable(9, "clone:1", 9, "clone:2"), expected: newTable(2, "new:1", 1, "old:2")},
		{stated: newTable(1, "old:1", 2, "new:2"), hasLeader: true, expected: newTable(2, "new:1", 2, "new:2")},
		{version3Voters: []service.Endpoint{{Name: "b", Address: "other:2"}}, hasLeader: true, expected: newTable(2, "new:1", 2, "other:2")},
	} {
		client.SuggestVoters(step.stated, step.version3Voters, step.hasLeader)
		if actual := client.ListAssignments(); !slices.Equal(actual, step.expected) {
			t.Errorf("after step %d the table is %v, expected %v", index, actual, step.expected)
		}
	}
}
