package feedplan

import (
	"fmt"
	"slices"
	"testing"

	"github.com/quorlog/quorlog/internal/base/service"
)

func assignHosts(endpoints []service.Endpoint, hostCount int) {
	for i := range endpoints {
		endpoints[i].Address = fmt.Sprintf("host-%d:%d", i*hostCount/len(endpoints), 7400+i)
	}
}

func TestEachHostReceivesOneCopyAndSendsAtMostTwo(t *testing.T) {
	topology := Topology{Role: service.RoleFollower, Voters: buildEndpoints("v", 5), Followers: buildEndpoints("f", 30)}
	for i := range topology.Voters {
		topology.Voters[i].Address = topology.Voters[i].Name + ":7400"
	}
	for hostCount := 5; hostCount <= 24; hostCount++ {
		assignHosts(topology.Followers, hostCount)
		topology.Leader = topology.Voters[hostCount%5].Name
		hopCounts, sentCounts := map[string]int{}, map[string]int{}
		for _, follower := range topology.Followers {
			topology.Name = follower.Name
			source, host := topology.RankParents()[0].GetHost(), follower.GetHost()
			if source == host {
				continue
			}
			if hopCounts[host] > 0 {
				t.Fatalf("%d hosts: %s receives a second copy", hostCount, host)
			}
			hopCounts[host] = hopCounts[source] + 1
			if sentCounts[source]++; hopCounts[host] > 2 || sentCounts[source] > 2 || source == topology.Leader {
				t.Fatalf("%d hosts: %s receives copy %d of %s, after %d hops", hostCount, host, sentCounts[source], source, hopCounts[host])
			}
		}
	}
}

func TestCongestedVoterSendsAtMostOneFeedAfterAnyVoterFails(t *testing.T) {
	topology := Topology{Role: service.RoleFollower, Voters: buildEndpoints("v", 5), Followers: buildEndpoints("f", 30), IsLinkCongested: true}
	assignHosts(topology.Followers, 20)
	for _, leader := range topology.Voters {
		for _, failed := range topology.Voters {
			sentCounts := map[string]int{}
			for _, follower := range topology.Followers {
				topology.Name, topology.Leader = follower.Name, leader.Name
				sentCounts[slices.DeleteFunc(topology.RankParents(), func(source service.Endpoint) bool { return source == failed })[0].Name]++
			}
			for _, voter := range topology.Voters {
				if sentCounts[voter.Name] > 1 || sentCounts[leader.Name] > 0 {
					t.Fatalf("with leader %s and without %s, the feeds are %v, expected none from the leader and at most one from a voter", leader.Name, failed.Name, sentCounts)
				}
			}
		}
	}
}
