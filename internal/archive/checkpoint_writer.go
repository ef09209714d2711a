package archive

import (
	"context"
	"crypto/rand"
	"fmt"
	"path"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/storage/dedup"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// checkpointWriter writes the objects of the checkpoint that is to replace the record with version.
type checkpointWriter struct {
	store     indexStore
	clusterID event.ClusterID
	version   event.Index
}

func (w checkpointWriter) newDirectory() string {
	return fmt.Sprintf("%s/%015d-%d-%s", getIndexDirectory(w.clusterID), w.version, time.Now().Unix(), strings.ToLower(rand.Text()))
}

func (w checkpointWriter) getIndexWriter() dedup.ArchiveWriter {
	return dedup.ArchiveWriter{Store: w.store, NewDirectory: w.newDirectory}
}

// writeCheckpoint stores next, whose index is stored already. Unless machine is nil, it replaces the state of next.
func (w checkpointWriter) writeCheckpoint(ctx context.Context, next Checkpoint, machine *logstate.Machine) (_ Checkpoint, err error) {
	directory := w.newDirectory()
	if next.key = path.Join(directory, checkpointName); machine != nil {
		if err := machine.GetVersions().MoveTo(ctx, versionStore{store: w.store, directory: directory}); err != nil {
			return Checkpoint{}, err
		}
		next.versionDirectories = nil
		for _, run := range machine.GetVersions().ListRuns() {
			next.versionDirectories = append(next.versionDirectories, run.Location)
		}
		snapshot := machine.Encode()
		next.End, next.trimmed = machine.LogPosition(), machine.GetTrim().Last
		next.state = stateObject{key: path.Join(directory, "state"), size: int64(len(snapshot)), hash: xxh3.Hash(snapshot)}
		err = w.store.WriteObject(ctx, next.state.key, snapshot)
	}
	if err == nil {
		err = w.store.WriteObject(ctx, next.key, vfs.EncodeChecksummed(next.encode()))
	}
	return next, err
}

// AddCheckpoint stores a checkpoint of machine, and of the index that buildIndex writes for the same batches.
// It is for generated archives, because it records nothing in a replicated state.
func (w Writer) AddCheckpoint(
	ctx context.Context, machine *logstate.Machine, buildIndex func(dedup.ArchiveWriter) (dedup.ArchivedIndex, error),
) (Checkpoint, error) {
	writer := checkpointWriter{store: indexStore{reader: w.rangeReader}, clusterID: w.ClusterID}
	index, err := buildIndex(writer.getIndexWriter())
	if err != nil {
		return Checkpoint{}, err
	}
	return writer.writeCheckpoint(ctx, Checkpoint{Index: index}, machine)
}
