package archive

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/storage/dedup"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// A checkpoint is the replicated state and the request ID index of a prefix of the archived log. Its objects are immutable:
//
//	CLUSTER_ID/index/VERSION-TIME-RANDOM/checkpoint                  a Checkpoint
//	CLUSTER_ID/index/VERSION-TIME-RANDOM/state                       a snapshot of the replicated state
//	CLUSTER_ID/index/VERSION-TIME-RANDOM/{entries,summary}-NUMBER    a run of the index
//	CLUSTER_ID/index/VERSION-TIME-RANDOM/versions-ID-NUMBER          a part of a run of key versions, which this or a later state names
//
// VERSION is that of CheckpointKey when the directory was written. Only the next write of that key can add it to a checkpoint.
// TIME is the writer's, in seconds since 1970.
const (
	// CheckpointKey holds the CheckpointReference of the newest checkpoint in the replicated state. It needs feature level 4.
	CheckpointKey       = logstate.ArchivePrefix + "checkpoint"
	checkpointVersion   = 1
	checkpointName      = "checkpoint"
	indexDirectoryName  = "index"
	maxCheckpointBytes  = 1 << 20
	maxStateObjectBytes = 1 << 30
)

// Checkpoint is the contents of a checkpoint's first object.
type Checkpoint struct {
	key string
	// End is the last batch that the replicated state covers. Index ends there too, unless it is being rebuilt.
	// Index omits only the request IDs that this state has trimmed.
	End   event.LogPosition
	Index dedup.ArchivedIndex
	// logBytes was Catalog.TotalBytes when a checkpoint last reached the end of the archive.
	logBytes int64
	// trimmed is logstate.Trim.Last of the state.
	trimmed event.LogPosition
	state   stateObject
	// versionDirectories have the runs that the state names.
	versionDirectories []string
}

type stateObject struct {
	key  string
	size int64
	hash uint64
}

// GetReference returns the zero value for the zero Checkpoint.
func (c Checkpoint) GetReference() CheckpointReference {
	return CheckpointReference{Key: c.key, EndIndex: c.End.Index, EndOffset: c.End.EndOffset}
}

// listDirectories returns the key prefixes of all objects of c.
func (c Checkpoint) listDirectories() []string {
	return slices.Concat(c.Index.ListDirectories(), c.versionDirectories, []string{path.Dir(c.key), path.Dir(c.state.key)})
}

// encode returns the payload of a checksummed file:
//
//	version u8 | end log position | log bytes uvarint | trimmed log position | state key bytes | size uvarint | XXH3 u64 | dedup.ArchivedIndex |
//	version directory bytes...
func (c Checkpoint) encode() []byte {
	encoder := wire.Encoder{Buffer: []byte{checkpointVersion}}
	c.End.Encode(&encoder)
	encoder.PutUvarint(uint64(c.logBytes))
	c.trimmed.Encode(&encoder)
	encoder.PutString(c.state.key)
	encoder.PutUvarint(uint64(c.state.size))
	encoder.PutUint64(c.state.hash)
	c.Index.Encode(&encoder)
	for _, directory := range c.versionDirectories {
		encoder.PutString(directory)
	}
	return encoder.Buffer
}

func decodeCheckpoint(key string, payload []byte) (Checkpoint, error) {
	decoder := wire.NewDecoder(payload)
	decoder.ReadVersion("archived checkpoint", checkpointVersion)
	decoded := Checkpoint{
		key: key, End: event.DecodeLogPosition(decoder), logBytes: int64(decoder.ReadUvarint()), trimmed: event.DecodeLogPosition(decoder),
		state: stateObject{key: decoder.ReadString(), size: int64(decoder.ReadUvarint()), hash: decoder.ReadUint64()},
		Index: dedup.DecodeArchivedIndex(decoder),
	}
	for decoder.Len() > 0 && decoder.Err() == nil {
		decoded.versionDirectories = append(decoded.versionDirectories, decoder.ReadString())
	}
	if decoded.state.size <= 0 || decoded.state.size > maxStateObjectBytes {
		decoder.Failf("the state has %d bytes, expected 1 to %d", decoded.state.size, maxStateObjectBytes)
	}
	return decoded, decoder.Finish()
}

// ReadCheckpoint reads the first object of a checkpoint. It wraps ErrDamaged if that is missing or damaged.
func (r *Reader) ReadCheckpoint(ctx context.Context, key string) (Checkpoint, error) {
	contents, err := r.readSmallObject(ctx, key, maxCheckpointBytes)
	if err != nil {
		return Checkpoint{}, err
	}
	payload, err := vfs.DecodeChecksummed(contents)
	if err != nil {
		return Checkpoint{}, newDamageError(key, err)
	}
	return decodeCheckpoint(key, payload)
}

// ReadState returns the replicated state of checkpoint. It wraps ErrDamaged if that is missing or damaged.
func (r *Reader) ReadState(ctx context.Context, checkpoint Checkpoint) (*logstate.Machine, error) {
	snapshot, err := r.readRange(ctx, checkpoint.state.key, 0, checkpoint.state.size)
	if err != nil {
		return nil, err
	}
	if xxh3.Hash(snapshot) != checkpoint.state.hash {
		return nil, newDamageError(checkpoint.state.key, vfs.ErrCorrupt)
	}
	return logstate.DecodeWithRuns(snapshot, versionStore{store: indexStore{reader: r.rangeReader}})
}

// VerifyCheckpoint reads every object of the checkpoint at key. It wraps ErrDamaged if one is missing or damaged.
func (r *Reader) VerifyCheckpoint(ctx context.Context, key string) error {
	checkpoint, err := r.ReadCheckpoint(ctx, key)
	var machine *logstate.Machine
	if err == nil {
		machine, err = r.ReadState(ctx, checkpoint)
	}
	if err == nil {
		err = verifyVersionRuns(ctx, machine.GetVersions().ListRuns()...)
	}
	if err == nil {
		err = checkpoint.Index.Verify(ctx, r.GetIndexReader())
	}
	if _, isDamage := errors.AsType[*dedup.ArchivedDamageError](err); isDamage {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return err
}

func getIndexDirectory(clusterID event.ClusterID) string {
	return path.Join(clusterID.String(), indexDirectoryName)
}

// indexKey is the parsed key of an object of a checkpoint.
type indexKey struct {
	directory    string
	version      event.Index
	writeTime    time.Time
	isCheckpoint bool
}

func parseIndexKey(key string) (parsed indexKey, isValid bool) {
	parts, seconds := strings.Split(key, "/"), int64(0)
	if len(parts) != 4 || parts[1] != indexDirectoryName {
		return indexKey{}, false
	}
	_, err := fmt.Sscanf(parts[2], "%d-%d-", &parsed.version, &seconds)
	parsed.directory, parsed.writeTime, parsed.isCheckpoint = path.Dir(key), time.Unix(seconds, 0), parts[3] == checkpointName
	return parsed, err == nil
}

func findEarlier(a, b event.LogPosition) event.LogPosition {
	if b.Index < a.Index {
		return b
	}
	return a
}
