package cli

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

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
