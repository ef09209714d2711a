package voterstore

import (
	"syscall"
	"testing"

	"github.com/quorlog/quorlog/internal/consensus/raft"
	. "github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// badSectorFS has one file whose first page is unreadable until all of it is overwritten.
type badSectorFS struct {
	vfs.FS
	badPath string
}

type badSectorFile struct {
	vfs.File
	owner *badSectorFS
}

func (b *badSectorFS) Open(path string) (vfs.File, error) {
	if path == b.badPath {
		return nil, syscall.EIO
	}
	return b.FS.Open(path)
}

func (b *badSectorFS) OpenReadWrite(path string) (vfs.File, error) {
	file, err := b.FS.OpenReadWrite(path)
	if path == b.badPath {
		file = badSectorFile{File: file, owner: b}
	}
	return file, err
}

func (f badSectorFile) WriteAt(data []byte, offset int64) (int, error) {
	if f.owner.badPath != "" && len(data) < vfs.BlockBytes {
		return 0, syscall.EIO
	}
	f.owner.badPath = ""
	return f.File.WriteAt(data, offset)
}

func TestUnreadableStateFileIsOverwritten(t *testing.T) {
	config := newMachine().getConfig()
	store, _, err := Open(config)
	RequireNoError(t, err)
	RequireNoError(t, store.state.write(store.state.current))
	RequireNoError(t, store.Close())
	disk := &badSectorFS{FS: config.FS, badPath: "/data/state-1"}
	config.FS = disk
	if _, _, err := Open(config); err != nil || disk.badPath != "" {
		t.Errorf("Open returned %v, and left %q unreadable", err, disk.badPath)
	}
}

func TestOnlyAVerifiedWriteOrAMarkerVerifiesAnIncarnation(t *testing.T) {
	requireAfterReboot := func(host machine, step string, expected bool) {
		t.Helper()
		if _, image := host.cloneAfterPowerLoss(1).openStore(t, raft.FreshnessUnknown); image.IsIncarnationUnverified != expected {
			t.Errorf("after %s, IsIncarnationUnverified is %t", step, !expected)
		}
	}
	host, store := startVoter(t, ExtendLog(nil, 1, 3, 1))
	requireAfterReboot(host, "a verified write", false)

	record := store.state.current
	record.verifiedIdentity = 0
	RequireNoError(t, store.state.write(record))
	requireAfterReboot(host, "a write of an earlier release", true)
	host = host.clone()
	store, _ = host.openStore(t, raft.FreshnessProven)
	requireAfterReboot(host, "a start with a marker", false)
	host.clone().openStore(t, raft.FreshnessProven)

	state := newState(4)
	RequireNoError(t, store.Apply([]raft.DiskWrite{{State: state}}))
	requireAfterReboot(host, "an unverified write of the same incarnation", false)
	state.Vector[1].Number++
	RequireNoError(t, store.Apply([]raft.DiskWrite{{State: state}}))
	requireAfterReboot(host, "an unverified write of a new incarnation", true)
	applyVerified(t, store, state, nil)
	requireAfterReboot(host, "a verified write of the same state", false)
}
