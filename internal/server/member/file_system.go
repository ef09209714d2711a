package member

import (
	"context"

	"github.com/quorlog/quorlog/internal/base/background"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// NewFileSystem returns the real file system, which frees removed files as the Scheduler allows.
func (h *Host) NewFileSystem() vfs.FS {
	return vfs.NewPacedOS(func(byteCount int) {
		_ = h.Scheduler.WaitForBudget(context.Background(), background.Step{Class: background.ClassDeallocation, ByteCount: byteCount}) // The context never ends.
	})
}
