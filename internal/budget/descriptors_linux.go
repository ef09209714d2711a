package budget

import (
	"math"
	"syscall"
)

// maxMemberDescriptors covers a voter's files and its connections to over 1,000 members.
const maxMemberDescriptors = 8192

// ClientDescriptors covers the connections of both APIs. It evicts nothing.
//
// HandshakeDescriptors covers connections that are accepted while ClientDescriptors is exhausted,
// until their handshake shows whether they come from a member. The newest evicts the oldest.
var ClientDescriptors, HandshakeDescriptors = newDescriptorBudgets()

func newDescriptorBudgets() (clients, handshakes *Budget) {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // Fails only on invalid arguments.
	memberCount := min(int(limit.Cur)/2, maxMemberDescriptors)
	return &Budget{Limit: int(limit.Cur) - memberCount, Granularity: 1, EvictionAge: math.MaxInt64}, &Budget{Limit: memberCount / 8, Granularity: 1}
}
