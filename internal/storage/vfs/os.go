package vfs

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"
)

// OS is the operating system's file system. What it creates is accessible to the owner only.
var OS FS = osFS{}

const (
	fileMode      = 0o600
	directoryMode = 0o700
)

type osFS struct{}

func openOSFile(path string, flags int) (File, error) {
	file, err := os.OpenFile(path, flags, fileMode)
	if err != nil {
		return nil, normalizeError(err)
	}
	return osFile{file}, nil
}

func (osFS) Create(path string) (File, error) {
	return openOSFile(path, os.O_RDWR|os.O_CREATE|os.O_TRUNC)
}

func (osFS) Open(path string) (File, error)          { return openOSFile(path, os.O_RDONLY) }
func (osFS) OpenReadWrite(path string) (File, error) { return openOSFile(path, os.O_RDWR) }
func (osFS) Remove(path string) error                { return normalizeError(os.Remove(path)) }
func (osFS) Rename(oldPath, newPath string) error    { return os.Rename(oldPath, newPath) }

func (o osFS) MkdirAll(path string) error {
	path = filepath.Clean(path)
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		return nil
	}
	parent := filepath.Dir(path)
	if parent != path {
		if err := o.MkdirAll(parent); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(path, directoryMode); err != nil {
		return normalizeError(err)
	}
	return o.SyncDirectory(parent)
}

func (osFS) List(directory string) ([]string, error) {
	file, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	names, err := file.Readdirnames(0)
	slices.Sort(names)
	return names, errors.Join(err, file.Close())
}

func (osFS) SyncDirectory(directory string) error {
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func (osFS) Lock(directory string) (io.Closer, error) {
	file, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	err = osFile{file}.runSystemCall("lock", func(descriptor int) error {
		err := unix.Flock(descriptor, unix.LOCK_EX|unix.LOCK_NB)
		if errors.Is(err, unix.EWOULDBLOCK) {
			return ErrLocked
		}
		return err
	})
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (osFS) GetFreeBytes(directory string) (int64, error) {
	var status unix.Statfs_t
	if err := unix.Statfs(directory, &status); err != nil {
		return 0, &fs.PathError{Op: "statfs", Path: directory, Err: err}
	}
	return countUsableBytes(&status), nil
}

func countUsableBytes(status *unix.Statfs_t) int64 {
	// Files is 0 if the file system has no limit on inodes.
	if status.Files > 0 && status.Ffree < reservedInodeCount {
		return 0
	}
	// Block counts are in units of Frsize. Bsize is the preferred transfer size, which may be larger.
	return int64(status.Bavail * uint64(status.Frsize))
}

type osFile struct{ *os.File }

// runSystemCall calls systemCall until it is not interrupted, and names the file in its error.
func (f osFile) runSystemCall(name string, systemCall func(descriptor int) error) error {
	rawConn, err := f.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := rawConn.Control(func(descriptor uintptr) {
		for err = unix.EINTR; errors.Is(err, unix.EINTR); {
			err = systemCall(int(descriptor))
		}
	})
	if err = errors.Join(controlErr, err); err != nil {
		return &fs.PathError{Op: name, Path: f.Name(), Err: normalizeError(err)}
	}
	return nil
}

func (f osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (f osFile) CountLinks() (int, error) {
	var status unix.Stat_t
	err := f.runSystemCall("fstat", func(descriptor int) error { return unix.Fstat(descriptor, &status) })
	return int(status.Nlink), err
}

func (f osFile) Allocate(size int64) error {
	err := f.runSystemCall("fallocate", func(descriptor int) error { return unix.Fallocate(descriptor, 0, 0, size) })
	// On a full disk, XFS rejects even a range that is allocated already.
	if errors.Is(err, unix.ENOSPC) && f.isAllocated(size) {
		return nil
	}
	return err
}

// isAllocated reports whether the file has at least size bytes, and a block for each of its bytes.
func (f osFile) isAllocated(size int64) bool {
	var status unix.Stat_t
	err := f.runSystemCall("fstat", func(descriptor int) error { return unix.Fstat(descriptor, &status) })
	return err == nil && status.Size >= size && status.Blocks*unix.S_BLKSIZE >= status.Size
}

func (f osFile) Sync() error { return f.runSystemCall("fdatasync", unix.Fdatasync) }

func (f osFile) StartWriteback(offset, length int64) error {
	return f.runSystemCall("sync_file_range", func(descriptor int) error {
		return unix.SyncFileRange(descriptor, offset, length, unix.SYNC_FILE_RANGE_WRITE)
	})
}

func (f osFile) DropCache(offset, length int64) error {
	return f.adviseKernel(offset, length, unix.FADV_DONTNEED)
}

func (f osFile) StartRead(offset, length int64) error {
	return f.adviseKernel(offset, length, unix.FADV_WILLNEED)
}

func (f osFile) DisableReadahead() error { return f.adviseKernel(0, 0, unix.FADV_RANDOM) }

// EnableDirectIO leaves the file buffered where O_DIRECT is unsupported, as on tmpfs before Linux 6.6.
func (f osFile) EnableDirectIO() error {
	return f.runSystemCall("fcntl", func(descriptor int) error {
		if _, err := unix.FcntlInt(uintptr(descriptor), unix.F_SETFL, unix.O_DIRECT); !errors.Is(err, unix.EINVAL) {
			return err
		}
		return nil
	})
}

// ReadAt reports the end of the file after a short direct read. os.File continues such a read
// at an unaligned offset, which XFS rejects.
func (f osFile) ReadAt(buffer []byte, offset int64) (int, error) {
	length, err := f.File.ReadAt(buffer, offset)
	if length%BlockBytes != 0 && errors.Is(err, unix.EINVAL) {
		err = io.EOF
	}
	return length, normalizeError(err)
}

func (f osFile) WriteAt(data []byte, offset int64) (int, error) {
	length, err := f.File.WriteAt(data, offset)
	return length, normalizeError(err)
}

func (f osFile) adviseKernel(offset, length int64, advice int) error {
	return f.runSystemCall("fadvise", func(descriptor int) error { return unix.Fadvise(descriptor, offset, length, advice) })
}
