package vfs

import (
	"io"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
)

const defaultCapacityBytes = 1 << 50

// Memory is a deterministic FS that keeps the page cache and the disk apart, so that a test
// can crash it. Relative and absolute paths are distinct, and Remove applies to files only.
type Memory struct {
	faultHook atomic.Pointer[FaultHook]

	mutex       sync.Mutex
	directories map[string]*memoryDirectory
	// processNumber rises at each Kill. Files and locks from an earlier number are invalid.
	processNumber uint64
	capacityBytes int64
}

type memoryDirectory struct {
	// entries is durableEntries with unsyncedChanges applied.
	entries         map[string]*inode
	durableEntries  map[string]*inode
	unsyncedChanges []directoryChange
	isLocked        bool
}

// directoryChange is atomic. It removes a name, adds one, or does both for a rename.
type directoryChange struct {
	removedName, addedName string
	addedInode             *inode
}

func (c directoryChange) applyTo(entries map[string]*inode) {
	delete(entries, c.removedName)
	if c.addedInode != nil {
		entries[c.addedName] = c.addedInode
	}
}

func newMemoryDirectory() *memoryDirectory {
	return &memoryDirectory{entries: map[string]*inode{}, durableEntries: map[string]*inode{}}
}

func (d *memoryDirectory) recordChange(change directoryChange) {
	change.applyTo(d.entries)
	d.unsyncedChanges = append(d.unsyncedChanges, change)
}

// NewMemory returns an empty file system of practically unlimited capacity.
func NewMemory() *Memory {
	return &Memory{
		directories:   map[string]*memoryDirectory{"/": newMemoryDirectory(), ".": newMemoryDirectory()},
		capacityBytes: defaultCapacityBytes,
	}
}

// runOperation consults the fault hook, and then calls action under the mutex.
func (m *Memory) runOperation(operation Operation, path string, action func() error) (err error) {
	if hook := m.faultHook.Load(); hook != nil && *hook != nil {
		err = (*hook)(operation, path)
	}
	if err == nil {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		err = action()
	}
	if err != nil {
		return &fs.PathError{Op: string(operation), Path: path, Err: err}
	}
	return nil
}

func (m *Memory) runInDirectory(operation Operation, path string, action func(*memoryDirectory) error) error {
	return m.runOperation(operation, path, func() error {
		directory := m.directories[filepath.Clean(path)]
		if directory == nil {
			return fs.ErrNotExist
		}
		return action(directory)
	})
}

// resolvePath returns a nil directory or inode for one that is missing.
func (m *Memory) resolvePath(path string) (directory *memoryDirectory, name string, node *inode) {
	directory, name = m.directories[filepath.Dir(path)], filepath.Base(path)
	if directory != nil {
		node = directory.entries[name]
	}
	return directory, name, node
}

// Create implements FS.
func (m *Memory) Create(path string) (File, error) { return m.openFile(OperationCreate, path, true) }

// Open implements FS.
func (m *Memory) Open(path string) (File, error) { return m.openFile(OperationOpen, path, false) }

// OpenReadWrite implements FS.
func (m *Memory) OpenReadWrite(path string) (File, error) {
	return m.openFile(OperationOpen, path, true)
}

func (m *Memory) openFile(operation Operation, path string, isWritable bool) (file File, err error) {
	err = m.runOperation(operation, path, func() error {
		directory, name, node := m.resolvePath(path)
		switch {
		case directory == nil, node == nil && operation == OperationOpen:
			return fs.ErrNotExist
		case node == nil:
			node = &inode{}
			directory.recordChange(directoryChange{addedName: name, addedInode: node})
		case operation == OperationCreate:
			node.recordChange(fileChange{isResize: true})
		}
		file = &memoryFile{memory: m, path: path, inode: node, processNumber: m.processNumber, isWritable: isWritable}
		return nil
	})
	return file, err
}

// Remove implements FS.
func (m *Memory) Remove(path string) error {
	return m.runOperation(OperationRemove, path, func() error {
		directory, name, node := m.resolvePath(path)
		if node == nil {
			return fs.ErrNotExist
		}
		directory.recordChange(directoryChange{removedName: name})
		return nil
	})
}

// Rename implements FS. It is atomic in a crash only within one directory.
func (m *Memory) Rename(oldPath, newPath string) error {
	return m.runOperation(OperationRename, oldPath, func() error {
		oldDirectory, oldName, node := m.resolvePath(oldPath)
		newDirectory, newName, _ := m.resolvePath(newPath)
		if node == nil || newDirectory == nil {
			return fs.ErrNotExist
		}
		if oldDirectory != newDirectory {
			oldDirectory.recordChange(directoryChange{removedName: oldName})
			oldName = ""
		}
		newDirectory.recordChange(directoryChange{removedName: oldName, addedName: newName, addedInode: node})
		return nil
	})
}

// MkdirAll implements FS.
func (m *Memory) MkdirAll(path string) error {
	return m.runOperation(OperationMkdir, path, func() error {
		for current := filepath.Clean(path); m.directories[current] == nil; current = filepath.Dir(current) {
			m.directories[current] = newMemoryDirectory()
		}
		return nil
	})
}

// List implements FS.
func (m *Memory) List(path string) (names []string, err error) {
	path = filepath.Clean(path)
	err = m.runInDirectory(OperationList, path, func(directory *memoryDirectory) error {
		names = slices.Collect(maps.Keys(directory.entries))
		for child := range m.directories {
			if child != path && filepath.Dir(child) == path {
				names = append(names, filepath.Base(child))
			}
		}
		slices.Sort(names)
		return nil
	})
	return names, err
}

// SyncDirectory implements FS.
func (m *Memory) SyncDirectory(path string) error {
	return m.runInDirectory(OperationSyncDirectory, path, func(directory *memoryDirectory) error {
		for _, change := range directory.unsyncedChanges {
			change.applyTo(directory.durableEntries)
		}
		directory.unsyncedChanges = nil
		return nil
	})
}

// Lock implements FS.
func (m *Memory) Lock(path string) (lock io.Closer, err error) {
	err = m.runInDirectory(OperationLock, path, func(directory *memoryDirectory) error {
		if directory.isLocked {
			return ErrLocked
		}
		directory.isLocked = true
		lock = &memoryLock{memory: m, directory: directory, processNumber: m.processNumber}
		return nil
	})
	return lock, err
}

type memoryLock struct {
	memory        *Memory
	directory     *memoryDirectory // nil once closed
	processNumber uint64
}

func (l *memoryLock) Close() error {
	l.memory.mutex.Lock()
	defer l.memory.mutex.Unlock()
	if l.directory != nil && l.processNumber == l.memory.processNumber {
		l.directory.isLocked = false
	}
	l.directory = nil
	return nil
}

// GetFreeBytes implements FS.
func (m *Memory) GetFreeBytes(path string) (freeBytes int64, err error) {
	err = m.runInDirectory(OperationStat, path, func(*memoryDirectory) error {
		freeBytes = m.countFreeBytes()
		return nil
	})
	return freeBytes, err
}

func (m *Memory) countFreeBytes() int64 {
	freeBytes := m.capacityBytes
	for _, directory := range m.directories {
		for _, node := range directory.entries {
			freeBytes -= node.cached.size
		}
	}
	return max(freeBytes, 0)
}
