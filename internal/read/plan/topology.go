package feedplan

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/quorlog/quorlog/internal/base/service"
)

// Topology is one member's view of the cluster.
type Topology struct {
	Name string
	Role service.Role
	// Leader is empty while no leader is known.
	Leader string
	// IsLinkCongested is that of service.Leadership.
	IsLinkCongested bool
	// Voters and Followers are sorted by name. They may include the member itself.
	Voters, Followers []service.Endpoint
	// Zone may be empty. ZoneVoters and ZoneFollowers name its members, and are sorted by name.
	Zone                      string
	ZoneVoters, ZoneFollowers []service.Endpoint
	// DrainingNames are the members that are about to stop.
	DrainingNames []string
}

// RankParents lists the members that a follower or gateway may subscribe to, best first and
// the leader last.
//
// A follower lists only followers with lower names, so there is no cycle even when views differ.
// A member that is about to stop keeps its position in the tree, and its children take their alternatives.
func (t Topology) RankParents() []service.Endpoint {
	var parents []service.Endpoint
	switch {
	case t.Role == service.RoleGateway:
		voters, leader := t.splitVoters(t.hashName())
		followers := sortZoneFirst(rotateLeft(t.Followers, t.hashName()), t.ZoneFollowers, t.hashName())
		parents = slices.Concat(takeFirst(followers, maxFollowerParents), sortZoneFirst(voters, t.ZoneVoters, t.hashName()), leader)
	case t.Zone != "":
		parents = t.rankInZone()
	default:
		parents = t.rankInTree(t.countRoots(len(t.Voters)))
	}
	return slices.DeleteFunc(parents, func(parent service.Endpoint) bool {
		return parent.Name != t.Leader && slices.Contains(t.DrainingNames, parent.Name)
	})
}

// countRoots returns how many heads subscribe to voterCount voters, of which one may lead.
func (t Topology) countRoots(voterCount int) int {
	if t.IsLinkCongested {
		return congestedRootCount
	}
	return max(1, remoteFanOut*(voterCount-1))
}

// rankInZone gives each zone its own tree. The feed enters a zone through its voters, or else through one head.
func (t Topology) rankInZone() []service.Endpoint {
	local := t
	local.Voters, _ = splitByZone(t.Voters, t.ZoneVoters)
	local.Followers, _ = splitByZone(t.Followers, t.ZoneFollowers)
	rootCount := 1
	if len(local.Voters) > 1 {
		rootCount = t.countRoots(len(local.Voters))
	}
	parents := slices.DeleteFunc(local.rankInTree(rootCount), func(parent service.Endpoint) bool { return parent.Name == t.Leader })
	voters, leader := t.splitVoters(0)
	_, remoteVoters := splitByZone(voters, t.ZoneVoters)
	return slices.Concat(parents, rotateLeft(remoteVoters, t.hashName()), leader)
}

// splitByZone separates the endpoints that zoneMembers names from the others, and keeps their order.
func splitByZone(endpoints, zoneMembers []service.Endpoint) (local, remote []service.Endpoint) {
	for _, endpoint := range endpoints {
		if _, isLocal := slices.BinarySearchFunc(zoneMembers, endpoint, func(a, b service.Endpoint) int { return cmp.Compare(a.Name, b.Name) }); isLocal {
			local = append(local, endpoint)
		} else {
			remote = append(remote, endpoint)
		}
	}
	return local, remote
}

// sortZoneFirst puts the endpoints that zoneMembers names first, sorted and then rotated by shift.
func sortZoneFirst(endpoints, zoneMembers []service.Endpoint, shift int) []service.Endpoint {
	local, remote := splitByZone(endpoints, zoneMembers)
	slices.SortFunc(local, service.Endpoint.Compare)
	return append(rotateLeft(local, shift), remote...)
}

func (t Topology) rankInTree(rootCount int) []service.Endpoint {
	tree := buildTree(t.Name, t.Followers, rootCount)
	voters, leader := t.splitVoters(t.selectVoterIndex(tree.rank))
	if tree.parentIndex == noParent {
		if t.IsLinkCongested {
			// Each head has its own half of the voters, so none sends two feeds after one failure.
			voters, _ = t.splitVoters(0)
			voters = rotateLeft(voters, tree.rank*len(voters)/congestedRootCount)
		} else if len(voters) > 1 && tree.rank >= tree.rootCount/remoteFanOut {
			// The two heads of one voter take different alternatives, so that its failure adds one copy to each.
			slices.Reverse(voters[1:])
		}
		return slices.Concat(voters, takeFirst(tree.heads, maxFollowerParents), leader)
	}
	return slices.Concat(tree.rankHeads(), voters, leader)
}

// selectVoterIndex spreads consecutive ranks evenly over the voters other than the leader. The first
// voter takes the leader's share, so an election moves the subscriptions of at most two voters.
func (t Topology) selectVoterIndex(rank int) int {
	if len(t.Voters) > 1 {
		if index := 1 + rank%(len(t.Voters)-1); t.Voters[index].Name != t.Leader {
			return index
		}
	}
	return 0
}

// splitVoters rotates the other voters by shift, and separates the leader from them.
func (t Topology) splitVoters(shift int) (replicas, leader []service.Endpoint) {
	for _, voter := range rotateLeft(t.Voters, shift) {
		switch voter.Name {
		case t.Name:
		case t.Leader:
			leader = append(leader, voter)
		default:
			replicas = append(replicas, voter)
		}
	}
	return replicas, leader
}

// listOtherFollowers starts at a follower that depends on the member's name, and in its own zone.
func (t Topology) listOtherFollowers() []service.Endpoint {
	followers := sortZoneFirst(rotateLeft(t.Followers, t.hashName()), t.ZoneFollowers, t.hashName())
	return slices.DeleteFunc(followers, func(follower service.Endpoint) bool { return follower.Name == t.Name })
}

func (t Topology) hashName() int { return int(xxh3.HashString(t.Name) >> 40) }

// rotateLeft returns a copy of elements that starts at index shift, modulo their count.
func rotateLeft[T any](elements []T, shift int) []T {
	if len(elements) == 0 {
		return nil
	}
	shift %= len(elements)
	return slices.Concat(elements[shift:], elements[:shift])
}

func takeFirst[T any](elements []T, count int) []T { return elements[:min(count, len(elements))] }
