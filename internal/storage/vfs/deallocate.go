package vfs

import (
	"os"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"
)

// pacedOS is OS with gradual deallocation.
type pacedOS struct {
	osFS
	waitForTurn func(byteCount int)
	slots       *semaphore.Weighted
}

// NewPacedOS returns OS, on which DeallocateGradually calls waitForTurn before it frees byteCount.
func NewPacedOS(waitForTurn func(byteCount int)) FS {
	return &pacedOS{waitForTurn: waitForTurn, slots: semaphore.NewWeighted(maxGradualFileCount)}
}

// DeallocateGradually calls remove, which removes the files at paths. If fileSystem is from NewPacedOS,
// it frees their blocks in small steps in the background. With online discard, freeing 32 MiB at once
// stalls every write to the disk for about 10 ms. See journal/decisions/archive.md.
//
// Unless remove syncs the directory, a crash can restore a truncated file.
func DeallocateGradually(fileSystem FS, paths []string, remove func() error) error {
	paced, isPaced := fileSystem.(*pacedOS)
	if !isPaced {
		return remove()
	}
	var files []*os.File
	for _, path := range paths {
		if info, err := os.Stat(path); err != nil || info.Size() <= deallocationStepBytes || !paced.slots.TryAcquire(1) {
			continue
		}
		if file, err := os.OpenFile(path, os.O_WRONLY, 0); err == nil {
			files = append(files, file)
		} else {
			paced.slots.Release(1)
		}
	}
	err := remove()
	go func() {
		for _, file := range files {
			for hasBlocks := true; hasBlocks; hasBlocks = shrinkRemovedFile(int(file.Fd())) {
				paced.waitForTurn(deallocationStepBytes)
			}
			_ = file.Close() // Nothing was written.
			paced.slots.Release(1)
		}
	}()
	return err
}

// shrinkRemovedFile truncates one step of a file that no name and no other descriptor can reach.
// It returns false if it did not.
func shrinkRemovedFile(descriptor int) bool {
	var file unix.Stat_t
	var disk unix.Statfs_t
	if unix.Fstat(descriptor, &file) != nil || unix.Fstatfs(descriptor, &disk) != nil {
		return false
	}
	// A backup may have a hard link to the file, or may still be reading it.
	if file.Nlink > 0 || !isOnlyDescriptor(descriptor) {
		return false
	}
	return file.Size > deallocationStepBytes && disk.Bavail*uint64(disk.Frsize) >= minGradualFreeBytes &&
		unix.Ftruncate(descriptor, file.Size-deallocationStepBytes) == nil
}

// isOnlyDescriptor takes a write lease, which Linux grants only if no process has opened the file otherwise.
func isOnlyDescriptor(descriptor int) bool {
	_, err := unix.FcntlInt(uintptr(descriptor), unix.F_SETLEASE, unix.F_WRLCK)
	if err == nil {
		_, err = unix.FcntlInt(uintptr(descriptor), unix.F_SETLEASE, unix.F_UNLCK)
	}
	return err == nil
}
