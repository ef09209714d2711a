package budget

import (
	"math"
	"syscall"
)

// These budgets are global because they divide RLIMIT_NOFILE, which the kernel applies to the process.
var (
	descriptorLimit       = getDescriptorLimit()
	memberDescriptorCount = min(descriptorLimit/2, maxMemberDescriptors)

	// ClientDescriptors covers the connections of all APIs. It evicts nothing.
	ClientDescriptors = &Budget{Limit: descriptorLimit - memberDescriptorCount, Granularity: 1, EvictionAge: math.MaxInt64}
	// HandshakeDescriptors covers connections that are accepted while ClientDescriptors is exhausted,
	// until their handshake shows whether they come from a member. The newest evicts the oldest.
	HandshakeDescriptors = &Budget{Limit: memberDescriptorCount / 8, Granularity: 1}
)

func getDescriptorLimit() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // Fails only on invalid arguments.
	return int(limit.Cur)
}
