package sizing

import (
	"fmt"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// ReadMemoryLimit returns the lower of the machine's memory and the limit of this process's cgroup.
func ReadMemoryLimit() (int64, error) {
	return selectMemoryLimit(memlimit.FromSystem, memlimit.FromCgroup)
}

func selectMemoryLimit(readMachineBytes, readCgroupBytes memlimit.Provider) (int64, error) {
	limitBytes, err := readMachineBytes()
	if err != nil {
		return 0, fmt.Errorf("read the size of the machine's memory: %w", err)
	}
	// An error means no limit, or a sandbox that hides its cgroup. Neither may keep a member from starting.
	if cgroupBytes, err := readCgroupBytes(); err == nil {
		limitBytes = min(limitBytes, cgroupBytes)
	}
	return int64(limitBytes), nil
}
