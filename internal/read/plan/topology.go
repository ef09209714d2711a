package feedplan

import (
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
}

// RankParents lists the members that a follower or gateway may subscribe to, best first and
// the leader last.
//
// A follower lists only followers with lower names, so there is no cycle even when views differ.
func (t Topology) RankParents() []service.Endpoint {
	if t.Role == service.RoleGateway {
		voters, leader := t.splitVoters(t.hashName())
		return slices.Concat(takeFirst(rotateLeft(t.Followers, t.hashName()), maxFollowerParents), voters, leader)
	}
	rootCount := max(1, remoteFanOut*(len(t.Voters)-1))
	if t.IsLinkCongested {
		rootCount = congestedRootCount
	}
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

// listOtherFollowers starts at a follower that depends on the member's name.
func (t Topology) listOtherFollowers() []service.Endpoint {
	return slices.DeleteFunc(rotateLeft(t.Followers, t.hashName()), func(follower service.Endpoint) bool { return follower.Name == t.Name })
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
