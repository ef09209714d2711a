package cli

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// parseCPUList parses a list such as 0-3,8.
func parseCPUList(list string) (set unix.CPUSet, err error) {
	const cpuNumberBits = 10 // A CPUSet holds 1,024 CPUs.
	for item := range strings.SplitSeq(list, ",") {
		firstText, lastText, isRange := strings.Cut(item, "-")
		if !isRange {
			lastText = firstText
		}
		first, firstErr := strconv.ParseUint(firstText, 10, cpuNumberBits)
		last, lastErr := strconv.ParseUint(lastText, 10, cpuNumberBits)
		if firstErr != nil || lastErr != nil || first > last {
			return set, errors.New("use CPU numbers and ranges such as 0-3,8")
		}
		for cpu := first; cpu <= last; cpu++ {
			set.Set(int(cpu))
		}
	}
	return set, nil
}

// pinProcess restricts all present and future threads to the CPUs in list.
func pinProcess(list string) error {
	set, err := parseCPUList(list)
	if err != nil {
		return err
	}
	// Affinity is per thread, and a thread that is not pinned yet can start another meanwhile.
	isPinned := map[int]bool{}
	for previousCount := -1; previousCount < len(isPinned); {
		previousCount = len(isPinned)
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		}
		for _, thread := range threads {
			threadID, err := strconv.Atoi(thread.Name())
			if err != nil {
				return err
			}
			if err := unix.SchedSetaffinity(threadID, &set); err != nil && !errors.Is(err, unix.ESRCH) {
				return fmt.Errorf("set CPU affinity: %w; name CPUs that this process may use", err)
			}
			isPinned[threadID] = true
		}
	}
	// The runtime notices the affinity a second or more later, when limits have been derived from GOMAXPROCS.
	if set.Count() < runtime.GOMAXPROCS(0) {
		runtime.GOMAXPROCS(set.Count())
	}
	return nil
}
