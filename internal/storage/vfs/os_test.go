package vfs

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestDiskWithoutFreeInodesHasNoUsableBytes(t *testing.T) {
	for _, test := range []struct {
		inodeCount, freeInodeCount uint64
		expectedBytes              int64
	}{{2000, 1000, 40960}, {2000, 1, 0}, {2000, 0, 0}, {0, 0, 40960}} {
		status := unix.Statfs_t{Bavail: 10, Frsize: 4096, Files: test.inodeCount, Ffree: test.freeInodeCount}
		if actualBytes := countUsableBytes(&status); actualBytes != test.expectedBytes {
			t.Errorf("countUsableBytes = %d for %+v", actualBytes, test)
		}
	}
}
