package voterstore

import (
	"bytes"
	"errors"
	"path/filepath"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/wire"
	. "github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

func requireFormatRefusal(t *testing.T, host machine, path string) {
	t.Helper()
	contents := ReadFile(t, host.disk, path)
	if _, _, err := Open(host.getConfig()); !errors.Is(err, wire.ErrUnsupportedFormat) {
		t.Errorf("Open with a newer %s returned %v", path, err)
	}
	if !bytes.HasPrefix(ReadFile(t, host.disk, path), contents) {
		t.Errorf("Open modified %s", path)
	}
}

func TestNewerFilesAreRefused(t *testing.T) {
	for path, payload := range map[string][]byte{
		"/data/state-2":             {stateVersionWithEpochs + 1},
		"/data/restored":            {siblingOriginVersion + 1},
		"/data/checkpoint/complete": {2},
		"/data/logstate":            {0: 1, len(event.ClusterID{}): byte(wire.MaxFeatureLevel + 1)},
	} {
		host := newMachine()
		RequireNoError(t, errors.Join(host.disk.MkdirAll(filepath.Dir(path)), vfs.WriteChecksummedFile(host.disk, path, payload)))
		requireFormatRefusal(t, host, path)
	}
}

func TestNewerBatchIsNotATornWrite(t *testing.T) {
	// The first four bytes of a batch are its version, codec and flags.
	for position := range 4 {
		host, log := newMachine(), ExtendLog(nil, 1, 2, 0)
		log[1][position] = 9
		log[1] = event.DetachedBatch(log[1]).AttachTo(log[0].LogPosition())
		store, _, err := Open(host.getConfig())
		RequireNoError(t, err)
		RequireNoError(t, errors.Join(store.log.Append(log[:1]), store.log.Append(log[1:]), store.Close()))
		requireFormatRefusal(t, host, ListPaths(t, host.disk, testLogDirectory, ".seg")[0])
	}
}
