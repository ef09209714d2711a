package feedplan

import (
	"slices"

	"github.com/quorlog/quorlog/internal/base/service"
)

// noParent is the parentIndex of a head that subscribes to a voter.
const noParent = -1

// tree is one follower's position in the feed. The first followers of each host by name are its
// heads, and feed the host's other followers. The heads of all hosts form a tree below the voters.
type tree struct {
	// heads holds the heads whose names are lower than the follower's, in order.
	heads []service.Endpoint
	// rootCount is the number of heads that subscribe to voters.
	rootCount int
	// parentIndex is an index of heads, or noParent.
	parentIndex int
	// rank is a head's index among the heads, and another follower's among all followers.
	rank int
}

// buildTree finds the position of the follower called name. It is a head if followers lacks it.
func buildTree(name string, followers []service.Endpoint, rootCount int) tree {
	t := tree{rootCount: rootCount, parentIndex: noParent}
	followerCounts, visitedCounts, headIndexes := map[string]int{}, map[string]int{}, map[string][]int{}
	for _, follower := range followers {
		followerCounts[follower.GetHost()]++
	}
	for rank, follower := range followers {
		host := follower.GetHost()
		headCount := (followerCounts[host] + localFanOut) / (1 + localFanOut)
		localRank := visitedCounts[host]
		visitedCounts[host]++
		switch isHead := localRank < headCount; {
		case isHead && follower.Name < name:
			headIndexes[host] = append(headIndexes[host], len(t.heads))
			t.heads = append(t.heads, follower)
		case !isHead && follower.Name == name:
			t.rank, t.parentIndex = rank, headIndexes[host][(localRank-headCount)/localFanOut]
			return t
		}
	}
	if t.rank = len(t.heads); t.rank >= t.rootCount {
		t.parentIndex = (t.rank - t.rootCount) / remoteFanOut
	}
	return t
}

// rankHeads lists the parent, and then alternatives that are no deeper than it. Rotation spreads
// the parent's children over them.
func (t tree) rankHeads() []service.Endpoint {
	alternatives := slices.Delete(slices.Clone(takeFirst(t.heads, max(t.rootCount, t.parentIndex+1))), t.parentIndex, t.parentIndex+1)
	return slices.Concat(t.heads[t.parentIndex:t.parentIndex+1], takeFirst(rotateLeft(alternatives, t.rank), maxFollowerParents-1))
}
