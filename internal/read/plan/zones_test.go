package feedplan

import (
	"slices"
	"testing"

	"github.com/quorlog/quorlog/internal/base/service"
)

const testZoneCount = 4

// newZonedTopology puts the members of each role into the zones in turn, except that the last zone has no voter.
func newZonedTopology(name string, role service.Role, zone int, leader string) Topology {
	topology := Topology{Name: name, Role: role, Leader: leader, Zone: "zone", Voters: buildEndpoints("voter", 5), Followers: buildEndpoints("follower", 32)}
	assignHosts(topology.Followers, 32)
	for index, voter := range topology.Voters {
		if index%(testZoneCount-1) == zone {
			topology.ZoneVoters = append(topology.ZoneVoters, voter)
		}
	}
	for index := zone; index < len(topology.Followers); index += testZoneCount {
		topology.ZoneFollowers = append(topology.ZoneFollowers, topology.Followers[index])
	}
	return topology
}

func TestOnlyAZoneWithoutAReplicaGetsACopyOfTheFeed(t *testing.T) {
	for _, leader := range buildEndpoints("voter", 5) {
		for zone := range testZoneCount {
			view, copyCount := newZonedTopology("", service.RoleFollower, zone, leader.Name), 0
			for _, follower := range view.ZoneFollowers {
				view.Name = follower.Name
				parents := view.RankParents()
				if !slices.Contains(slices.Concat(view.ZoneVoters, view.ZoneFollowers), parents[0]) {
					copyCount++
				}
				if slices.Index(parents, leader) != len(parents)-1 || slices.ContainsFunc(parents, func(parent service.Endpoint) bool {
					return slices.Contains(view.Followers, parent) && parent.Name >= follower.Name
				}) {
					t.Errorf("%s ranks %v, expected only lower followers, and %s last", follower.Name, parents, leader.Name)
				}
			}
			expectedCount := 1
			if slices.ContainsFunc(view.ZoneVoters, func(voter service.Endpoint) bool { return voter != leader }) {
				expectedCount = 0
			}
			if copyCount != expectedCount {
				t.Errorf("with the leader %s, zone %d receives %d copies, expected %d", leader.Name, zone, copyCount, expectedCount)
			}
		}
	}
}

func TestGatewayPrefersItsZoneAndLeavesADrainingParent(t *testing.T) {
	view := newZonedTopology("gateway", service.RoleGateway, 1, "")
	parent, source := view.RankParents()[0], new(SourceSelector).RankSources(0, view)[0]
	if !slices.Contains(view.ZoneFollowers, parent) || !slices.Contains(view.ZoneFollowers, source.Endpoint) {
		t.Fatalf("the parent is %v and the source %v, expected followers of the own zone", parent, source)
	}
	if view.DrainingNames = []string{parent.Name}; slices.Contains(view.RankParents(), parent) {
		t.Fatalf("the draining %s is still in the ranking", parent.Name)
	}
}
