package feedplan

import (
	"slices"
	"sort"

	"github.com/zeebo/xxh3"

	"github.com/quorlog/quorlog/internal/service"
)

const (
	// fanOut is the number of followers that one follower feeds. Five voters then reach 30
	// followers in two hops.
	fanOut = 5
	// maxFollowerParents bounds the followers that a member tries, and so the time to reach a voter.
	maxFollowerParents = 3
)

// Topology is one member's view of the cluster.
type Topology struct {
	Name string
	Role service.Role
	// Leader is empty while no leader is known.
	Leader string
	// Voters and Followers are sorted by name. They may include the member itself.
	Voters, Followers []service.Endpoint
}

// RankParents lists the members that a follower or gateway may subscribe to, best first and
// the leader last.
//
// The first followers by name take one voter each, and the others form a tree below them. A
// follower lists only followers with lower names, so there is no cycle even when views differ.
func (t Topology) RankParents() []service.Endpoint {
	if t.Role == service.RoleGateway {
		voters, leader := t.splitVoters(t.hashName())
		return slices.Concat(takeFirst(rotateLeft(t.Followers, t.hashName()), maxFollowerParents), voters, leader)
	}
	rank := sort.Search(len(t.Followers), func(i int) bool { return t.Followers[i].Name >= t.Name })
	voters, leader := t.splitVoters(rank)
	rootCount := max(1, len(t.Voters))
	if rank < rootCount {
		return slices.Concat(voters, takeFirst(t.Followers[:rank], maxFollowerParents), leader)
	}
	parentRank := (rank - rootCount) / fanOut
	// The alternatives are no deeper than the parent. Rotation spreads its children over them.
	alternatives := slices.Delete(slices.Clone(t.Followers[:max(rootCount, parentRank+1)]), parentRank, parentRank+1)
	alternatives = takeFirst(rotateLeft(alternatives, rank), maxFollowerParents-1)
	return slices.Concat(t.Followers[parentRank:parentRank+1], alternatives, voters, leader)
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
