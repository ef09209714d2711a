package voterstore

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/storage/segment"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

const (
	// OriginFileName is the last file that a restore writes.
	OriginFileName = "restored"
	// UnfinishedFileName exists from before a restore's first write until after its last.
	UnfinishedFileName = "restoring"
	originVersion      = 1
	// siblingOriginVersion, which v0.3.0 wrote, adds a cluster ID that is no longer needed.
	siblingOriginVersion = 2
)

// origin marks a data directory that a restore built. It is zero for any other.
type origin struct {
	source event.ClusterID
	// The restored log is the batches after base, through log position.
	base, logPosition event.LogPosition
}

// encode returns the payload of a checksummed file:
//
//	version u8 | source cluster ID | base log position | log position
func (o origin) encode() []byte {
	encoder := wire.Encoder{Buffer: []byte{originVersion}}
	o.source.Encode(&encoder)
	o.base.Encode(&encoder)
	o.logPosition.Encode(&encoder)
	return encoder.Buffer
}

func decodeOrigin(payload []byte) (origin, error) {
	decoder := wire.NewDecoder(payload)
	version := decoder.ReadUint8()
	if version != originVersion {
		decoder.CheckVersion("restore record", uint32(version), siblingOriginVersion)
	}
	decoded := origin{source: event.DecodeClusterID(decoder), base: event.DecodeLogPosition(decoder), logPosition: event.DecodeLogPosition(decoder)}
	if version == siblingOriginVersion {
		event.DecodeClusterID(decoder)
	}
	return decoded, decoder.Finish()
}

// checkRestoreFinished fails for the output of a killed restore, which has only a prefix of the log.
func checkRestoreFinished(fileSystem vfs.FS, dataDirectory string) error {
	names, err := fileSystem.List(dataDirectory)
	if slices.Contains(names, UnfinishedFileName) {
		return fmt.Errorf("%s holds an unfinished restore; repeat that `quorlog restore` with the same --source, --archive and --data-dir", dataDirectory)
	}
	return err
}

// loadOrigin also supplies the log's base to a state that was never written. Once it has been,
// the voter can do without the file.
func loadOrigin(fileSystem vfs.FS, dataDirectory string, state *stateRecord) (origin, error) {
	payload, err := vfs.ReadChecksummedFile(fileSystem, filepath.Join(dataDirectory, OriginFileName))
	if errors.Is(err, fs.ErrNotExist) || err != nil && state.stateCounter > 0 {
		return origin{}, nil
	} else if err != nil {
		return origin{}, err
	}
	loaded, err := decodeOrigin(payload)
	if state.stateCounter == 0 {
		state.logBase = loaded.base
	}
	return loaded, err
}

// RestoredLog writes the log of a data directory that belongs to no voter or cluster yet.
type RestoredLog struct {
	fileSystem    vfs.FS
	dataDirectory string
	log           *segment.Log
}

// CreateRestoredLog starts a log after base. segmentBytes and salt are as in segment.LogConfig.
func CreateRestoredLog(fileSystem vfs.FS, dataDirectory string, base event.LogPosition, segmentBytes int64, salt uint64) (*RestoredLog, error) {
	log, _, err := segment.OpenLog(segment.LogConfig{
		FS: fileSystem, Directory: filepath.Join(dataDirectory, LogDirectoryName), SegmentBytes: segmentBytes, Salt: salt, Base: base,
	})
	if err != nil {
		return nil, err
	}
	return &RestoredLog{fileSystem: fileSystem, dataDirectory: dataDirectory, log: log}, nil
}

// Append durably extends the log.
func (r *RestoredLog) Append(batches []event.Batch) error { return r.log.Append(batches) }

// Finish marks the directory as restored from cluster source. It already has the request ID index and the replicated state.
// addManifest runs after the last write, while the directory still has UnfinishedFileName.
func (r *RestoredLog) Finish(source event.ClusterID, addManifest func() error) error {
	restored := origin{source: source, base: r.log.Base(), logPosition: r.log.LogPosition()}
	if err := vfs.WriteChecksummedFile(r.fileSystem, filepath.Join(r.dataDirectory, OriginFileName), restored.encode()); err != nil {
		return err
	}
	if err := addManifest(); err != nil {
		return err
	}
	if err := vfs.RemoveIfExists(r.fileSystem, filepath.Join(r.dataDirectory, UnfinishedFileName)); err != nil {
		return err
	}
	return r.fileSystem.SyncDirectory(r.dataDirectory)
}

// Close writes nothing.
func (r *RestoredLog) Close() { r.log.Close() }
