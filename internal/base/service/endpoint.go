package service

import (
	"cmp"
	"slices"
	"strings"

	"github.com/quorlog/quorlog/internal/base/event"
)

// Endpoint is a member's name and advertised address.
type Endpoint struct {
	Name    string `json:"name"`
	Address string `json:"address"`
}

// Compare orders endpoints by name and address.
func (e Endpoint) Compare(other Endpoint) int {
	return cmp.Or(cmp.Compare(e.Name, other.Name), cmp.Compare(e.Address, other.Address))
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

// LeaderIdentity tells a cluster from a running copy of it, which has the same ID and names.
type LeaderIdentity struct {
	Leader Endpoint `json:"leader"`
	// Commit is a recent committed log position.
	Commit event.LogPosition `json:"commit"`
}

// VoterSet is the addresses that a cluster has stated for its voters, oldest first. Unlike a LeaderIdentity, it outlasts elections and outages.
type VoterSet []Endpoint

// maxVoterSetLength holds five voters and eleven moves.
const maxVoterSetLength = 16

// Contradicts reports whether most voters have no address in common, as between a cluster and a running copy. An empty set contradicts none.
func (s VoterSet) Contradicts(other VoterSet) bool {
	shared := slices.DeleteFunc(slices.Clone(s), func(voter Endpoint) bool { return !slices.Contains(other, voter) })
	voterCount := min(s.countNames(), other.countNames())
	return voterCount > 0 && 2*shared.countNames() <= voterCount
}

// AddStatement returns the set after current was stated. Earlier addresses remain unless most voters moved at once.
func (s VoterSet) AddStatement(current VoterSet) VoterSet {
	if s.Contradicts(current) {
		return current
	}
	merged := append(slices.DeleteFunc(slices.Clone(s), func(voter Endpoint) bool { return slices.Contains(current, voter) }), current...)
	return merged[max(0, len(merged)-maxVoterSetLength):]
}

func (s VoterSet) countNames() int {
	names := map[string]bool{}
	for _, voter := range s {
		names[voter.Name] = true
	}
	return len(names)
}
