package cli

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// sharedMemoryDirectory is a tmpfs, so a disk image never contains what is stored there.
const sharedMemoryDirectory = "/dev/shm"

// prepareRuntimeDirectory returns a path under root that is private to this user and unique to
// the absolute path dataDirectory.
func prepareRuntimeDirectory(root, dataDirectory string) (string, error) {
	userDirectory := filepath.Join(root, fmt.Sprintf("quorlog-%d", os.Geteuid()))
	if err := os.Mkdir(userDirectory, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return "", err
	}
	// Anyone can create files in root, and a forged marker would vouch for a rolled-back disk.
	var info unix.Stat_t
	if err := unix.Lstat(userDirectory, &info); err != nil {
		return "", fmt.Errorf("stat %s: %w", userDirectory, err)
	}
	if info.Mode&unix.S_IFMT != unix.S_IFDIR || info.Mode&0o077 != 0 || int(info.Uid) != os.Geteuid() {
		return "", fmt.Errorf("%s is not a directory that only user %d can access", userDirectory, os.Geteuid())
	}
	return filepath.Join(userDirectory, fmt.Sprintf("%.16x", sha256.Sum256([]byte(dataDirectory)))), nil
}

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
