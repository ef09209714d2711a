package voterstore

import (
	"math"
	"strings"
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

func TestStateFileHasVersion2OnlyWithAnEpoch(t *testing.T) {
	host, store := startVoter(t, ExtendLog(nil, 1, 3, 1))
	state := newState(4)
	for version, epochs := range []raft.Epochs{1: {}, 2: {Current: 7, Known: [96]raft.Epoch{9, 7}}} {
		if version == 0 {
			continue
		}
		state.Epochs = epochs
		applyVerified(t, store, state, nil)
		if actual := store.state.current.encode()[0]; int(actual) != version {
			t.Errorf("with epoch %d the version is %d, expected %d", epochs.Current, actual, version)
		}
		if _, image := host.clone().openStore(t, raft.FreshnessProven); image.State != *state {
			t.Errorf("version %d reads %+v, expected %+v", version, image.State, *state)
		}
	}
}

func TestLargestStateFitsItsFile(t *testing.T) {
	record := stateRecord{name: strings.Repeat("n", 255), hardState: raft.HardState{Epochs: raft.Epochs{Current: 2}}}
	for id := range record.hardState.Vector {
		record.voterNames = append(record.voterNames, record.name)
		record.hardState.Vector[id] = raft.Incarnation{Number: math.MaxUint64, Address: strings.Repeat("a", 255) + ":65535"}
	}
	for i := range record.hardState.Epochs.Known {
		record.hardState.Epochs.Known[i] = 2
	}
	if size := len(encodeStateFile(&record)); size != stateFileBytes {
		t.Errorf("the file has %d bytes, expected the %d that are preallocated", size, stateFileBytes)
	}
}

func TestCopiedDirectoryKeepsItsLogAndLosesItsSlot(t *testing.T) {
	batches := ExtendLog(nil, 1, 3, 1)
	host, store := startVoter(t, batches)
	RequireNoError(t, store.recordCopiedDirectory())
	reopened, image := host.clone().openStore(t, raft.FreshnessUnknown)
	if !image.State.HasLostData || image.State.Vector[store.voterIndex].Nonce != 0 || reopened.Log().LogPosition() != batches[len(batches)-1].LogPosition() {
		t.Errorf("the copy has the state %+v and ends at %+v, expected a known loss, no incarnation and the whole log", image.State, reopened.Log().LogPosition())
	}
}
