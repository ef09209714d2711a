package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/quorlog/quorlog/internal/base/notify"
)

// retryUntilReleased repeats acquire for releaseTimeout while it fails with busyError.
// The children of a killed launcher hold its ports and its lock until they have exited too.
func retryUntilReleased(ctx context.Context, busyError error, acquire func() error) error {
	ctx, cancel := context.WithTimeout(ctx, releaseTimeout)
	defer cancel()
	err := acquire()
	for errors.Is(err, busyError) && notify.Sleep(ctx, pollInterval) {
		err = acquire()
	}
	return err
}

// lockDirectory creates directory and locks it until unlock is called or the process exits.
func lockDirectory(ctx context.Context, directory string) (unlock func(), err error) {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, err
	}
	file, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	if err := retryUntilReleased(ctx, unix.EWOULDBLOCK, func() error { return unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB) }); err != nil {
		file.Close()
		if errors.Is(err, unix.EWOULDBLOCK) {
			return nil, fmt.Errorf("a cluster is already running in %s; stop it, or choose another --data-dir and --base-port", directory)
		}
		return nil, fmt.Errorf("lock %s: %w", directory, err)
	}
	return func() {
		// Close alone leaves the lock held by any child that is between fork and exec.
		_ = unix.Flock(int(file.Fd()), unix.LOCK_UN)
		file.Close()
	}, nil
}

func getVoterCountPath(config Config) string { return filepath.Join(config.Directory, "voter-count") }

// checkVoterCount rejects a directory that was created with another voter set.
func checkVoterCount(config Config) error {
	content, err := os.ReadFile(getVoterCountPath(config))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if recorded := strings.TrimSpace(string(content)); recorded != "" && recorded != strconv.Itoa(config.VoterCount) {
		return fmt.Errorf("--voters is %d, but the cluster in %s has a fixed voter set; pass --voters %s, or choose another --data-dir",
			config.VoterCount, config.Directory, recorded)
	}
	return nil
}

func recordVoterCount(config Config) error {
	return os.WriteFile(getVoterCountPath(config), fmt.Appendln(nil, config.VoterCount), 0o644)
}

// EmptyDirectory removes the content of directory, which itself may be a mount point.
func EmptyDirectory(directory string) error {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(directory, entry.Name())))
	}
	return err
}
