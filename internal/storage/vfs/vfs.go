// Package vfs puts the disk behind an interface, so that tests can crash it.
package vfs

import (
	"errors"
	"io"
)

// ErrLocked is wrapped by the error of FS.Lock when the lock is held.
var ErrLocked = errors.New("directory is locked by another process")

// FS is a file system. Missing paths give errors that match fs.ErrNotExist, a full disk or quota
// syscall.ENOSPC, and an unreadable sector syscall.EIO. It is safe for concurrent use.
//
// Creating, renaming or removing a file is durable only after SyncDirectory.
type FS interface {
	// Create opens an empty file for reading and writing, truncating any existing one.
	Create(path string) (File, error)
	// Open opens an existing file for reading.
	Open(path string) (File, error)
	// OpenReadWrite opens an existing file for reading and writing.
	OpenReadWrite(path string) (File, error)
	Remove(path string) error
	Rename(oldPath, newPath string) error
	// MkdirAll durably creates a directory and its parents.
	MkdirAll(path string) error
	// List returns the sorted names in a directory.
	List(directory string) ([]string, error)
	SyncDirectory(directory string) error
	// Lock takes an exclusive lock on a directory, or fails at once with ErrLocked.
	// It writes nothing.
	Lock(directory string) (io.Closer, error)
	// GetFreeBytes returns the space available to new files in directory, which is 0 if almost no inode is free.
	GetFreeBytes(directory string) (int64, error)
}

// File is an open file. It is safe for concurrent use.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Size() (int64, error)
	// CountLinks returns the number of hard links to the file.
	CountLinks() (int, error)
	Truncate(size int64) error
	// Allocate reserves disk space and extends the file with zeros to at least size bytes.
	Allocate(size int64) error
	// Sync is fdatasync.
	Sync() error
	// StartWriteback begins writing a range to the disk. It gives no durability.
	StartWriteback(offset, length int64) error
	// DropCache evicts a range's clean pages from the page cache. A length of 0 extends the
	// range to the end of the file.
	DropCache(offset, length int64) error
	// StartRead begins to read the range into the page cache, and does not wait for the disk.
	StartRead(offset, length int64) error
	// DisableReadahead limits reads through this File to the requested pages.
	DisableReadahead() error
	// EnableDirectIO makes reads and writes through this File bypass the page cache. Their
	// offset, length and memory must then be aligned to BlockBytes. Writes still need Sync.
	// It must not overlap other calls.
	EnableDirectIO() error
}
