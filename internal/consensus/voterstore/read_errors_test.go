package voterstore

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"github.com/quorlog/quorlog/internal/consensus/raft"
	. "github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// failingReadFS fails every read of the files whose path contains pathPart.
type failingReadFS struct {
	vfs.FS
	pathPart string
}

type failingReadFile struct{ vfs.File }

func (f failingReadFS) Open(path string) (vfs.File, error) {
	file, err := f.FS.Open(path)
	if err == nil && strings.Contains(path, f.pathPart) {
		file = failingReadFile{file}
	}
	return file, err
}

func (failingReadFile) ReadAt([]byte, int64) (int, error) { return 0, syscall.EIO }

func TestReadErrorsAtOpenAreNoLoss(t *testing.T) {
	batches := ExtendLog(nil, 1, 5, 1)
	running, _ := startVoter(t, batches)
	for _, pathPart := range []string{".seg", "/state-"} {
		for expected, host := range map[raft.Freshness]machine{raft.FreshnessProven: running.clone(), raft.FreshnessUnknown: running.cloneAfterPowerLoss(1)} {
			config := host.getConfig()
			config.FS = failingReadFS{FS: config.FS, pathPart: pathPart}
			if _, image, err := Open(config); !errors.Is(err, syscall.EIO) {
				t.Errorf("with unreadable %q files, Open returned freshness %d and error %v, expected EIO", pathPart, image.Freshness, err)
				continue
			}
			store, _ := host.openStore(t, expected)
			RequireStored(t, store.Log(), batches)
		}
	}
}
