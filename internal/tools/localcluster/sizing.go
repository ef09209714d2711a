package localcluster

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/quorlog/quorlog/internal/base/service"
)

// VoterLimits imitates voters on small machines. A field that is 0 sets no limit.
type VoterLimits struct {
	// CPUCount is the number of CPUs to which each voter is pinned. No two voters share one.
	CPUCount uint16
	// MemoryBytes is each voter's --memory-limit. The kernel does not enforce it.
	MemoryBytes int64
}

func (c Config) checkVoterCPUs(cpus []int) error {
	if neededCount := int(c.VoterLimits.CPUCount) * c.VoterCount; neededCount > len(cpus) {
		return fmt.Errorf("--voter-cpus is %d, so the voters need %d CPUs, but only %d are available", c.VoterLimits.CPUCount, neededCount, len(cpus))
	}
	return nil
}

// listAllowedCPUs returns the CPUs on which this process may run.
func listAllowedCPUs() ([]int, error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(0, &set); err != nil {
		return nil, fmt.Errorf("get CPU affinity: %w", err)
	}
	var cpus []int
	for cpu := 0; len(cpus) < set.Count(); cpu++ {
		if set.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus, nil
}

// listSizingFlags returns the flags that give a member its share of the machine. A Go process
// with idle threads wakes one for each packet, so members of a numerous role get few threads.
func listSizingFlags(config Config, role service.Role, roleIndex int, cpus []int) []string {
	limits := config.VoterLimits
	voterShare, followerShare, gatewayShare := 8, 5, 13
	if config.UsesRelays {
		voterShare, followerShare, gatewayShare = 6, 4, 16
	}
	voterEnd := cmp.Or(int(limits.CPUCount)*config.VoterCount, len(cpus)*voterShare/cpuShareCount)
	// The last CPUs stay free for clients, which would otherwise queue behind the gateways too.
	followerEnd := voterEnd + (len(cpus)-voterEnd)*followerShare/(cpuShareCount-voterShare)
	gatewayEnd := voterEnd + (len(cpus)-voterEnd)*(followerShare+gatewayShare)/(cpuShareCount-voterShare)
	isPinned := len(cpus) >= minPinnedCPUCount && config.CountMembers() >= minPinnedMemberCount && followerEnd > voterEnd
	var threadCount int
	var roleCPUs []int
	var flags []string
	switch role {
	case service.RoleVoter:
		threadCount, roleCPUs = clamp(len(cpus)/2, 2, 16), cpus[:voterEnd]
		if config.GatewayCount == 0 {
			// Only the leader and its clients are busy.
			threadCount = clamp(len(cpus)*3/4, 2, 24)
		}
		flags = []string{"--index-memory", formatMiB(256)}
		if limits.MemoryBytes > 0 {
			flags = []string{"--memory-limit", strconv.FormatInt(limits.MemoryBytes, 10)}
		}
		if count := int(limits.CPUCount); count > 0 {
			isPinned, threadCount, roleCPUs = true, count, cpus[roleIndex*count:][:count]
		}
		if isPinned {
			threadCount, flags = min(threadCount, len(roleCPUs)), append(flags, "--prefault-heap")
		}
	case service.RoleFollower:
		threadCount, roleCPUs = clamp(len(cpus)/2/config.FollowerCount, 1, 4), cpus[voterEnd:followerEnd]
		flags = []string{
			"--tail-size", formatMiB(clamp(totalFollowerTailMiB/config.FollowerCount, 16, 64)),
			"--cache-size", formatMiB(clamp(totalCacheMiB/config.FollowerCount, 64, 1024)),
			"--cache-write-rate", formatMiB(max(1, totalCacheMiBPerSecond/config.FollowerCount)),
		}
		if roleIndex >= keyIndexCount {
			flags = append(flags, "--no-key-index")
		}
	case service.RoleGateway:
		threadCount, roleCPUs = clamp(len(cpus)/2/config.GatewayCount, 1, 4), cpus[followerEnd:gatewayEnd]
	}
	if config.UsesRelays {
		flags = append(flags, "--relay", "always")
	}
	flags = append(flags, "--threads", strconv.Itoa(threadCount))
	if isPinned {
		flags = append(flags, "--cpus", formatCPUList(roleCPUs))
	}
	return flags
}

func clamp(value, lowest, highest int) int { return min(max(value, lowest), highest) }

func formatMiB(count int) string { return strconv.Itoa(count) + "MiB" }

func formatCPUList(cpus []int) string {
	numbers := make([]string, len(cpus))
	for index, cpu := range cpus {
		numbers[index] = strconv.Itoa(cpu)
	}
	return strings.Join(numbers, ",")
}
