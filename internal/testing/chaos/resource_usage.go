package chaos

import (
	"errors"
	"io/fs"
	"path/filepath"
	"syscall"

	"github.com/prometheus/procfs"

	"github.com/quorlog/quorlog/internal/base/service"
)

const figureGatewayMemory = "gateway_peak_memory_mb"

// measurePeakMemory adds the highest resident memory that any running voter, and any gateway, has had.
func measurePeakMemory(r *run) error {
	for role, figure := range map[service.Role]string{service.RoleGateway: figureGatewayMemory, service.RoleVoter: figureVoterMemory} {
		for _, name := range filterNames(r.listNames(role), r.cluster.IsRunning) {
			process, err := procfs.NewProc(r.cluster.GetMember(name).PID)
			if err != nil {
				return err
			}
			status, err := process.NewStatus()
			if err != nil {
				return err
			}
			r.result.Figures[figure] = max(r.result.Figures[figure], Figure(status.VmHWM)/megabyte)
		}
	}
	return nil
}

// countAllocatedBytes returns the disk space of the files under directory.
func countAllocatedBytes(directory string) (byteCount int64, err error) {
	const blockBytes = 512
	err = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			byteCount += info.Sys().(*syscall.Stat_t).Blocks * blockBytes
		} else if errors.Is(err, fs.ErrNotExist) {
			return nil // A running member has removed the file.
		}
		return err
	})
	return byteCount, err
}
