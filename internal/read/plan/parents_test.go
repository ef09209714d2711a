package feedplan

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/quorlog/quorlog/internal/base/service"
)

func buildEndpoints(prefix string, count int) (endpoints []service.Endpoint) {
	for i := range count {
		endpoints = append(endpoints, service.Endpoint{Name: fmt.Sprintf("%s%02d", prefix, i)})
	}
	return endpoints
}

func TestThirtyFollowersFormTwoLevels(t *testing.T) {
	topology := Topology{Role: service.RoleFollower, Leader: "v02", Voters: buildEndpoints("v", 5), Followers: buildEndpoints("f", 30)}
	depths, childCounts := map[string]int{}, map[string]int{}
	for _, follower := range topology.Followers {
		topology.Name = follower.Name
		parent := topology.RankParents()[0].Name
		depths[follower.Name] = depths[parent] + 1
		if childCounts[parent]++; depths[follower.Name] > 2 || childCounts[parent] > localFanOut || parent == topology.Leader {
			t.Fatalf("%s is child %d of %s, at depth %d", follower.Name, childCounts[parent], parent, depths[follower.Name])
		}
	}
}

func TestParentRankingIsAcyclicInEveryView(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		followers, voters := buildEndpoints("f", 50), buildEndpoints("v", rapid.IntRange(1, 5).Draw(t, "voterCount"))
		assignHosts(followers, rapid.IntRange(1, 50).Draw(t, "hostCount"))
		topology := Topology{
			Name: rapid.SampledFrom(followers).Draw(t, "member").Name, Role: service.RoleFollower,
			Leader: rapid.SampledFrom(voters).Draw(t, "leader").Name, Voters: voters,
			Followers: slices.DeleteFunc(slices.Clone(followers), func(service.Endpoint) bool { return rapid.Bool().Draw(t, "isUnknown") }),
		}
		ranking := topology.RankParents()
		for i, parent := range ranking {
			if strings.HasPrefix(parent.Name, "f") && parent.Name >= topology.Name || (parent.Name == topology.Leader) != (i == len(ranking)-1) {
				t.Fatalf("%s ranks %v", topology.Name, ranking)
			}
		}
	})
}

func TestSourcesRotateAndFailuresRankBeforeOnlyTheLeader(t *testing.T) {
	topology := Topology{Name: "v04", Role: service.RoleVoter, Leader: "v00", Voters: buildEndpoints("v", 5), Followers: buildEndpoints("f", 1)}
	var selector SourceSelector
	listNames := func(milliseconds int) (names []string) {
		for _, source := range selector.RankSources(atMillisecond(milliseconds), topology) {
			names = append(names, source.Name)
		}
		return names
	}
	requireEqual(t, listNames(0), []string{"f00", "v02", "v03", "v01", "v00"})
	selector.ObserveFailure(0, "f00")
	selector.ObserveFailure(1, "f00")
	requireEqual(t, listNames(999), []string{"v03", "v01", "v02", "f00", "v00"})
	requireEqual(t, listNames(1000)[0], "f00")
	selector.ObserveFailure(atMillisecond(1000), "f00")
	requireEqual(t, listNames(2999)[3], "f00")
	selector.ObserveSuccess("f00")
	requireEqual(t, listNames(2999)[0], "f00")
}
