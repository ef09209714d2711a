package vfs

import (
	"errors"
	"io"
	"io/fs"
	"slices"
	"syscall"
)

type memoryFile struct {
	memory        *Memory
	path          string
	inode         *inode
	processNumber uint64
	isWritable    bool
	isDirect      bool
	isClosed      bool
}

func (f *memoryFile) isOpen() bool { return !f.isClosed && f.processNumber == f.memory.processNumber }

func (f *memoryFile) runOperation(operation Operation, action func() error) error {
	return f.memory.runOperation(operation, f.path, func() error {
		if !f.isOpen() {
			return fs.ErrClosed
		}
		return action()
	})
}

func (f *memoryFile) applyChange(change fileChange) error {
	if !f.isWritable {
		return syscall.EBADF
	}
	if change.offset < 0 {
		return syscall.EINVAL
	}
	growthBytes := change.getEnd() - f.inode.cached.size
	if growthBytes > 0 && f.memory.capacityBytes != defaultCapacityBytes && growthBytes > f.memory.countFreeBytes() {
		return syscall.ENOSPC
	}
	f.inode.recordChange(change)
	return nil
}

func (f *memoryFile) ReadAt(buffer []byte, offset int64) (length int, err error) {
	err = f.runOperation(OperationRead, func() error {
		if offset < 0 || f.isDirect && !isAligned(buffer, offset) {
			return syscall.EINVAL
		}
		source := f.inode
		if f.isDirect && source.hasStaleCache {
			source = source.clone()
			source.reloadCache()
		}
		length = source.cached.readAt(buffer, offset)
		return nil
	})
	if err == nil && length < len(buffer) {
		err = io.EOF
	}
	return length, err
}

func (f *memoryFile) WriteAt(data []byte, offset int64) (int, error) {
	err := f.runOperation(OperationWrite, func() error {
		if f.isDirect && !isAligned(data, offset) {
			return syscall.EINVAL
		}
		return f.applyChange(fileChange{offset: offset, data: slices.Clone(data)})
	})
	if err != nil {
		return 0, err
	}
	return len(data), nil
}

func (f *memoryFile) Close() error {
	f.memory.mutex.Lock()
	defer f.memory.mutex.Unlock()
	if f.isClosed {
		return &fs.PathError{Op: "close", Path: f.path, Err: fs.ErrClosed}
	}
	f.isClosed = true
	return nil
}

func (f *memoryFile) Size() (size int64, err error) {
	err = f.runOperation(OperationStat, func() error {
		size = f.inode.cached.size
		return nil
	})
	return size, err
}

// CountLinks returns 1, because Memory has no hard links.
func (f *memoryFile) CountLinks() (int, error) { return 1, nil }

func (f *memoryFile) Truncate(size int64) error {
	return f.runOperation(OperationTruncate, func() error { return f.applyChange(fileChange{isResize: true, offset: size}) })
}

func (f *memoryFile) Allocate(size int64) error {
	return f.runOperation(OperationAllocate, func() error {
		if size <= f.inode.cached.size {
			return nil
		}
		return f.applyChange(fileChange{isResize: true, offset: size})
	})
}

func (f *memoryFile) Sync() error {
	err := f.runOperation(OperationSync, func() error {
		f.inode.syncChanges(false)
		return nil
	})
	if errors.Is(err, syscall.EIO) || errors.Is(err, syscall.ENOSPC) {
		f.memory.mutex.Lock()
		defer f.memory.mutex.Unlock()
		if f.isOpen() {
			f.inode.syncChanges(true)
		}
	}
	return err
}

func (f *memoryFile) StartWriteback(_, _ int64) error {
	return f.runOperation(OperationWriteback, func() error { return nil })
}

// DropCache ignores a partial range, as Linux does when the range splits a large page.
func (f *memoryFile) DropCache(offset, length int64) error {
	return f.runOperation(OperationDropCache, func() error {
		if offset == 0 && (length == 0 || length >= f.inode.cached.size) {
			f.inode.reloadCache()
		}
		return nil
	})
}

func (f *memoryFile) StartRead(int64, int64) error { return nil }

func (f *memoryFile) DisableReadahead() error { return nil }

// EnableDirectIO enforces alignment. A direct write stays unsynced, as in a disk's volatile cache.
func (f *memoryFile) EnableDirectIO() error {
	return f.runOperation(OperationEnableDirect, func() error {
		f.isDirect = true
		return nil
	})
}
