package logstate

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/state/keyversion"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// CheckpointFileName is the checkpoint's name in a voter's data directory.
const CheckpointFileName = "logstate"

// WriteCheckpoint copies the runs of key versions that dataDirectory lacks, and then atomically replaces the checkpoint with a checksummed file of:
//
//	cluster ID 16 bytes | snapshot, which has the version
func WriteCheckpoint(fileSystem vfs.FS, dataDirectory string, clusterID event.ClusterID, machine *Machine) error {
	directory, runs := keyversion.Directory{FS: fileSystem, Path: dataDirectory}, machine.versions.ListRuns()
	for _, run := range runs {
		if _, err := keyversion.CopyRun(context.Background(), run, directory); err != nil {
			return err
		}
	}
	if err := writeSnapshot(fileSystem, dataDirectory, clusterID, machine.Encode()); err != nil || len(runs) == 0 {
		return err
	}
	return directory.RemoveRuns(func(id uint64) bool { return keyversion.HasID(runs, id) })
}

func writeSnapshot(fileSystem vfs.FS, dataDirectory string, clusterID event.ClusterID, snapshot []byte) error {
	return vfs.WriteChecksummedFile(fileSystem, filepath.Join(dataDirectory, CheckpointFileName), append(clusterID[:], snapshot...))
}

// RelabelCheckpoint gives a checkpoint of cluster parentID to cluster clusterID. It leaves a missing or damaged one to the voter's repair.
// It returns a read error, because the voter would reject a checkpoint that later becomes readable with the parent's ID.
func RelabelCheckpoint(fileSystem vfs.FS, dataDirectory string, parentID, clusterID event.ClusterID) error {
	payload, err := vfs.ReadChecksummedFile(fileSystem, filepath.Join(dataDirectory, CheckpointFileName))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, vfs.ErrCorrupt) {
		return nil
	} else if err != nil {
		return err
	}
	if snapshot, isOfParent := bytes.CutPrefix(payload, parentID[:]); isOfParent {
		return writeSnapshot(fileSystem, dataDirectory, clusterID, snapshot)
	}
	return nil
}

// ListCheckpointEntries is Machine.List on the checkpoint of a stopped voter. A damaged one has no entries.
func ListCheckpointEntries(fileSystem vfs.FS, dataDirectory string, clusterID event.ClusterID, prefix string) []service.StateEntry {
	machine, err := readCheckpointFile(fileSystem, dataDirectory, clusterID)
	if err != nil {
		return nil
	}
	return machine.List(prefix)
}

// ReadCheckpoint returns the state of the empty log if there is no checkpoint.
func ReadCheckpoint(fileSystem vfs.FS, dataDirectory string, clusterID event.ClusterID) (*Machine, error) {
	machine, err := readCheckpointFile(fileSystem, dataDirectory, clusterID)
	if err != nil {
		return nil, err
	}
	for _, run := range machine.versions.ListRuns() {
		if err := (keyversion.Directory{FS: fileSystem, Path: dataDirectory}).CheckRun(run); err != nil {
			return nil, err
		}
	}
	return machine, nil
}

// readCheckpointFile is ReadCheckpoint without the check of the runs' files.
func readCheckpointFile(fileSystem vfs.FS, dataDirectory string, clusterID event.ClusterID) (*Machine, error) {
	payload, err := vfs.ReadChecksummedFile(fileSystem, filepath.Join(dataDirectory, CheckpointFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return NewMachine(event.LogPosition{}), nil
	} else if err != nil {
		return nil, err
	}
	machine, storedID, err := DecodeCheckpoint(payload, keyversion.Directory{FS: fileSystem, Path: dataDirectory})
	if err != nil {
		return nil, err
	}
	// The checkpoint of a restored directory precedes its cluster.
	if storedID != clusterID && !storedID.IsZero() {
		return nil, fmt.Errorf("the checkpoint belongs to cluster %v and the voter to cluster %v", storedID, clusterID)
	}
	return machine, nil
}

// DecodeCheckpoint takes the payload of CheckpointFileName in directory.
func DecodeCheckpoint(payload []byte, directory keyversion.Directory) (*Machine, event.ClusterID, error) {
	decoder := wire.NewDecoder(payload)
	storedID := event.DecodeClusterID(decoder)
	machine, err := DecodeWithRuns(decoder.ReadRaw(decoder.Len()), directory)
	return machine, storedID, err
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
	machine, err := ReadCheckpoint(fileSystem, dataDirectory, clusterID)
	if err != nil {
		addDamage(filepath.Join(dataDirectory, CheckpointFileName), fmt.Sprintf("%v; the voter rebuilds this file", err))
		return
	}
	for _, run := range machine.versions.ListRuns() {
		if err := run.CopyTo(context.Background(), io.Discard); err != nil {
			addDamage(filepath.Join(dataDirectory, keyversion.GetFileName(run.ID)), fmt.Sprintf("%v; the voter rebuilds this file", err))
		}
	}
}
