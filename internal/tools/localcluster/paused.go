package localcluster

import (
	"context"
	"fmt"

	"github.com/prometheus/procfs"
)

// WaitUntilPaused waits until Pause has stopped every thread of the members.
func (c *Cluster) WaitUntilPaused(ctx context.Context, names ...string) error {
	return c.waitUntilAll(ctx, names, checkPaused)
}

func checkPaused(_ context.Context, member Member) error {
	threads, err := procfs.AllThreads(member.PID)
	for _, thread := range threads {
		status, err := thread.Stat()
		if err != nil {
			return err
		}
		if status.State != "T" {
			return fmt.Errorf("thread %d has state %s, expected T", thread.PID, status.State)
		}
	}
	return err
}
