package service

import (
	"cmp"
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

// LeaderIdentity is the leader that a member follows.
type LeaderIdentity struct {
	Leader Endpoint `json:"leader"`
	// Commit is a recent committed log position.
	Commit event.LogPosition `json:"commit"`
}
