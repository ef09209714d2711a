package ballast

import (
	"os"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// MapCodeOnHugePages moves the executable's code and constants to huge pages, which all its processes
// share. A gateway among hundreds finds the TLB empty at each wake-up; see journal/wakeup-coalescing.md.
// It is advisory: the kernel or the file system may lack huge pages.
func MapCodeOnHugePages() {
	self, err := procfs.Self()
	if err != nil {
		return
	}
	mappings, _ := self.ProcMaps()
	path, _ := os.Executable()
	for _, mapping := range mappings {
		if mapping.Pathname == path && !mapping.Perms.Write {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, mapping.StartAddr, mapping.EndAddr-mapping.StartAddr, unix.MADV_COLLAPSE)
		}
	}
}
