package vfs

import (
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
)

// Operation names a kind of call to Memory or to one of its files.
type Operation string

// The operations that a FaultHook sees.
const (
	OperationCreate        Operation = "create"
	OperationOpen          Operation = "open"
	OperationRemove        Operation = "remove"
	OperationRename        Operation = "rename"
	OperationMkdir         Operation = "mkdir"
	OperationList          Operation = "list"
	OperationSyncDirectory Operation = "sync directory"
	OperationLock          Operation = "lock"
	OperationStat          Operation = "stat"
	OperationRead          Operation = "read"
	OperationWrite         Operation = "write"
	OperationTruncate      Operation = "truncate"
	OperationAllocate      Operation = "allocate"
	OperationSync          Operation = "sync"
	OperationWriteback     Operation = "start writeback"
	OperationDropCache     Operation = "drop cache"
	OperationEnableDirect  Operation = "enable direct I/O"
)

// FaultHook runs before each operation, with no lock held, so it may block or call Clone, Kill
// or Crash. For an open file, path is the one that it was opened with.
//
// A non-nil result fails the operation, which then has no effect, with one exception: a sync
// that fails with syscall.EIO or syscall.ENOSPC loses the file's unsynced writes, although
// reads return them until DropCache or Crash.
type FaultHook func(operation Operation, path string) error

// SetFaultHook replaces the hook. Nil removes it.
func (m *Memory) SetFaultHook(hook FaultHook) { m.faultHook.Store(&hook) }

// SetCapacity limits the total size of all files. Growth beyond capacityBytes fails with
// syscall.ENOSPC, so 0 imitates a full disk. A negative value removes the limit.
func (m *Memory) SetCapacity(capacityBytes int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if capacityBytes < 0 {
		capacityBytes = defaultCapacityBytes
	}
	m.capacityBytes = capacityBytes
}

// Kill imitates SIGKILL: it invalidates open files and releases locks. Unsynced changes stay
// visible and unsynced.
func (m *Memory) Kill() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.endProcess()
}

func (m *Memory) endProcess() {
	m.processNumber++
	for _, directory := range m.directories {
		directory.isLocked = false
	}
}

// Crash imitates a power loss. It does what Kill does, and keeps a random subset, sometimes
// none or all, of the unsynced sectors, resizes and directory changes.
func (m *Memory) Crash(random *rand.Rand) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.endProcess()
	keepRatios := [...]float64{0, 0.5, 0.5, 0.9, 1}
	keepRatio := keepRatios[random.IntN(len(keepRatios))]
	for _, path := range slices.Sorted(maps.Keys(m.directories)) {
		directory := m.directories[path]
		for _, change := range directory.unsyncedChanges {
			if random.Float64() < keepRatio {
				change.applyTo(directory.durableEntries)
			}
		}
		directory.entries, directory.unsyncedChanges = maps.Clone(directory.durableEntries), nil
		for _, name := range slices.Sorted(maps.Keys(directory.entries)) {
			directory.entries[name].losePower(random, keepRatio)
		}
	}
}

// Clone returns an independent disk image, in which unsynced changes are still unsynced.
// It has the same capacity, and no locks or fault hook.
func (m *Memory) Clone() *Memory {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	clonedInodes := map[*inode]*inode{nil: nil}
	cloneInode := func(node *inode) *inode {
		if _, isCloned := clonedInodes[node]; !isCloned {
			clonedInodes[node] = node.clone()
		}
		return clonedInodes[node]
	}
	image := &Memory{directories: map[string]*memoryDirectory{}, capacityBytes: m.capacityBytes}
	for path, directory := range m.directories {
		cloned := newMemoryDirectory()
		for name, node := range directory.durableEntries {
			cloned.durableEntries[name] = cloneInode(node)
		}
		maps.Copy(cloned.entries, cloned.durableEntries)
		for _, change := range directory.unsyncedChanges {
			change.addedInode = cloneInode(change.addedInode)
			cloned.recordChange(change)
		}
		image.directories[path] = cloned
	}
	return image
}

// FlipBit inverts bit bitIndex%8 of byte bitIndex/8 of a file, in the page cache and on the disk.
func (m *Memory) FlipBit(path string, bitIndex int64) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	_, _, node := m.resolvePath(path)
	if node == nil {
		return &fs.PathError{Op: "flip bit", Path: path, Err: fs.ErrNotExist}
	}
	for _, contents := range []*fileContents{&node.cached, &node.durable} {
		if value := []byte{0}; contents.readAt(value, bitIndex/8) == 1 {
			value[0] ^= 1 << (bitIndex % 8)
			contents.applyChange(fileChange{offset: bitIndex / 8, data: value})
		}
	}
	return nil
}
