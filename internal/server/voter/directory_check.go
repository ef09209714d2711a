package voter

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/server/member"
)

// directoryCheckInterval bounds how long a voter can create files in a directory that has replaced its own.
const directoryCheckInterval = 50 * time.Millisecond

// RunWithDirectoryCheck is Run for a process that exits when it returns. If config.DataDirectory comes to name another directory, as when its
// disk is mounted after the start, it returns at once and does not stop the voter, because a shutdown would write this voter's files there.
func RunWithDirectoryCheck(ctx context.Context, config member.Config) error {
	// The check also covers a shutdown.
	checking, stopChecking := context.WithCancel(context.WithoutCancel(ctx))
	defer stopChecking()
	results := make(chan error, 2)
	go func() { results <- Run(ctx, config) }()
	go func() { results <- watchDataDirectory(checking, config.DataDirectory) }()
	return <-results
}

// watchDataDirectory returns an error once path names another directory than the first one that it named, and nil when ctx ends.
// It leaves I/O errors to the components that use the directory.
func watchDataDirectory(ctx context.Context, path string) error {
	directory, err := os.Open(path)
	for ; err != nil; directory, err = os.Open(path) {
		if !notify.Sleep(ctx, directoryCheckInterval) {
			return nil
		}
	}
	// The open directory keeps its inode number, also on file systems that do not store those.
	defer directory.Close()
	for notify.Sleep(ctx, directoryCheckInterval) {
		opened, openedError := directory.Stat()
		current, currentError := os.Stat(path)
		if openedError == nil && currentError == nil && !os.SameFile(opened, current) {
			return fmt.Errorf("the data directory %s was mounted, unmounted or replaced while this voter ran, so the events that it stored since its start are in the previous directory; "+
				"mount the disk first, and start the voter again", path)
		}
	}
	return nil
}
