package vfs

import (
	"os"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"
)

const (
	// A step occupies the disk for about half a millisecond.
	deallocationStepBytes = 1 << 20
	deallocationStepDelay = 10 * time.Millisecond
	// Below minGradualFreeBytes of free space, a file's remaining blocks are freed at once.
	minGradualFreeBytes = 4 << 30
	// maxGradualFileCount bounds the removed files that hold space. Further ones are freed at once.
	maxGradualFileCount = 16
)

var deallocationSlots = semaphore.NewWeighted(maxGradualFileCount)

// DeallocateGradually calls remove, which removes the files at paths, and frees their blocks in
// small steps in the background. On a file system with online discard, freeing 32 MiB at once
// stalls every write to the disk for about 10 ms. See journal/archive.md.
//
// Unless remove syncs the directory, a crash can restore a truncated file.
func DeallocateGradually(fileSystem FS, paths []string, remove func() error) error {
	if _, isOS := fileSystem.(osFS); !isOS {
		return remove()
	}
	var files []*os.File
	for _, path := range paths {
		if info, err := os.Stat(path); err != nil || info.Size() <= deallocationStepBytes || !deallocationSlots.TryAcquire(1) {
			continue
		}
		if file, err := os.OpenFile(path, os.O_WRONLY, 0); err == nil {
			files = append(files, file)
		} else {
			deallocationSlots.Release(1)
		}
	}
	err := remove()
	go func() {
		for _, file := range files {
			for hasBlocks := true; hasBlocks; hasBlocks = shrinkRemovedFile(int(file.Fd())) {
				time.Sleep(deallocationStepDelay)
			}
			_ = file.Close() // Nothing was written.
			deallocationSlots.Release(1)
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
