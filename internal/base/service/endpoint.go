package service

import (
	"slices"
	"strings"

	"github.com/quorlog/quorlog/internal/base/event"
)

// Endpoint is a member's name and advertised address.
type Endpoint struct {
	Name    string `json:"name"`
	Address string `json:"address"`
}

// GetHost returns Address without its port. Members that advertise the same host share a machine.
func (e Endpoint) GetHost() string {
	return e.Address[:max(0, strings.LastIndexByte(e.Address, ':'))]
}

// DescribeForeignMember returns the status warning about a member whose log is outside this member's checksum chain.
func DescribeForeignMember(member Endpoint) string {
	return member.Name + " at " + member.Address + " holds another history than this member, and is not used; " +
		"check whether the data directory of one of them is from another cluster, or from a copy of this one"
}

// Origin tells a cluster from a running copy of it, which has the same ID and names.
type Origin struct {
	Leader Endpoint `json:"leader"`
	// Commit is a recent committed tip.
	Commit event.Tip `json:"commit"`
}

// VoterSet is the voters at the addresses that a member dials. Unlike an Origin, it outlasts elections and outages.
type VoterSet []Endpoint

// Contradicts reports whether most voters differ, as they do between a cluster and a running copy. An empty set contradicts none.
func (s VoterSet) Contradicts(other VoterSet) bool {
	sharedCount, voterCount := 0, min(len(s), len(other))
	for _, voter := range s {
		if slices.Contains(other, voter) {
			sharedCount++
		}
	}
	return voterCount > 0 && 2*sharedCount <= voterCount
}
