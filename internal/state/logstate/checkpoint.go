package logstate

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// CheckpointFileName is the checkpoint's name in a voter's data directory.
const CheckpointFileName = "logstate"

// WriteCheckpoint atomically replaces the checkpoint with a checksummed file of:
//
//	cluster ID 16 bytes | snapshot, which has the version
func WriteCheckpoint(fileSystem vfs.FS, dataDirectory string, clusterID event.ClusterID, machine *Machine) error {
	return writeSnapshot(fileSystem, dataDirectory, clusterID, machine.Encode())
}

func writeSnapshot(fileSystem vfs.FS, dataDirectory string, clusterID event.ClusterID, snapshot []byte) error {
	return vfs.WriteChecksummedFile(fileSystem, filepath.Join(dataDirectory, CheckpointFileName), append(clusterID[:], snapshot...))
}

// ListCheckpointEntries is Machine.List on the checkpoint of a stopped voter. A damaged one has no entries.
func ListCheckpointEntries(fileSystem vfs.FS, dataDirectory string, clusterID event.ClusterID, prefix string) []service.StateEntry {
	machine, err := ReadCheckpoint(fileSystem, dataDirectory, clusterID)
	if err != nil {
		return nil
	}
	return machine.List(prefix)
}

// ReadCheckpoint returns the state of the empty log if there is no checkpoint.
func ReadCheckpoint(fileSystem vfs.FS, dataDirectory string, clusterID event.ClusterID) (*Machine, error) {
	payload, err := vfs.ReadChecksummedFile(fileSystem, filepath.Join(dataDirectory, CheckpointFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return NewMachine(event.LogPosition{}), nil
	} else if err != nil {
		return nil, err
	}
	decoder := wire.NewDecoder(payload)
	storedID := event.DecodeClusterID(decoder)
	machine, err := Decode(decoder.ReadRaw(decoder.Len()))
	// The checkpoint of a restored directory precedes its cluster.
	if err == nil && storedID != clusterID && !storedID.IsZero() {
		return nil, fmt.Errorf("the checkpoint belongs to cluster %v and the voter to cluster %v", storedID, clusterID)
	}
	return machine, err
}

// CheckFormat returns wire.ErrUnsupportedFormat for a checkpoint of another version, which
// OpenReplica would discard. It ignores damage.
func CheckFormat(fileSystem vfs.FS, dataDirectory string) error {
	if _, err := ReadCheckpoint(fileSystem, dataDirectory, event.ClusterID{}); errors.Is(err, wire.ErrUnsupportedFormat) {
		return fmt.Errorf("read %s: %w", filepath.Join(dataDirectory, CheckpointFileName), err)
	}
	return nil
}

// Verify calls addDamage if a voter of clusterID would discard the checkpoint in dataDirectory.
func Verify(fileSystem vfs.FS, dataDirectory string, clusterID event.ClusterID, addDamage func(path, detail string)) {
	if _, err := ReadCheckpoint(fileSystem, dataDirectory, clusterID); err != nil {
		addDamage(filepath.Join(dataDirectory, CheckpointFileName), fmt.Sprintf("%v; the voter rebuilds this file", err))
	}
}
