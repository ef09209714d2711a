package voterstore

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/zeebo/xxh3"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/state/keyversion"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/storage/dedup"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

const checkpointVersion = 1

// maxOpenCheckpointFiles are open ahead of the reader. Runs are ordered smallest first, so the
// others are the least likely to be merged. If one is, ReadChunk fails and the copy is repeated.
const maxOpenCheckpointFiles = 128

// Checkpoint describes the files that stand in for the committed log through Base: the request ID
// index and the replicated state. Both may cover more than Base.
type Checkpoint struct {
	ClusterID event.ClusterID
	// SourceName is the voter whose files these are.
	SourceName string
	Base       event.LogPosition
	Files      []CheckpointFile
}

// CheckpointFile is one file of a Checkpoint.
type CheckpointFile struct {
	// Path is relative to the data directory.
	Path string
	// ContentID is equal only for files with equal contents.
	ContentID uint64
	Size      int64
}

// Encode returns:
//
//	version u8 | cluster ID | source name bytes | base log position | file count uvarint | (path bytes, content ID u64, size uvarint)...
func (c *Checkpoint) Encode() []byte {
	encoder := wire.Encoder{Buffer: []byte{checkpointVersion}}
	c.ClusterID.Encode(&encoder)
	encoder.PutString(c.SourceName)
	c.Base.Encode(&encoder)
	encoder.PutUvarint(uint64(len(c.Files)))
	for _, file := range c.Files {
		encoder.PutString(file.Path)
		encoder.PutUint64(file.ContentID)
		encoder.PutUvarint(uint64(file.Size))
	}
	return encoder.Buffer
}

// DecodeCheckpoint reads what Checkpoint.Encode wrote.
func DecodeCheckpoint(payload []byte) (Checkpoint, error) {
	decoder := wire.NewDecoder(payload)
	decoder.ReadVersion("checkpoint", checkpointVersion)
	decoded := Checkpoint{ClusterID: event.DecodeClusterID(decoder), SourceName: decoder.ReadString(), Base: event.DecodeLogPosition(decoder)}
	for count := decoder.ReadCount(); len(decoded.Files) < count && decoder.Err() == nil; {
		file := CheckpointFile{Path: decoder.ReadString(), ContentID: decoder.ReadUint64(), Size: int64(decoder.ReadUvarint())}
		_, isVersionRun := keyversion.ParseFileName(file.Path)
		isKnown := isVersionRun || file.Path == logstate.CheckpointFileName || filepath.Dir(filepath.Clean(file.Path)) == dedup.DirectoryName
		if !isKnown || file.Size <= 0 {
			decoder.Failf("%.100q of %d bytes is not a file of a checkpoint", file.Path, file.Size)
		}
		decoded.Files = append(decoded.Files, file)
	}
	return decoded, decoder.Finish()
}

// CheckpointSource keeps a Checkpoint readable while the voter replaces its files.
type CheckpointSource struct {
	Checkpoint
	// openers parallels Files, and contents has the results of the first ones.
	openers  []func() (io.ReaderAt, error)
	contents []io.ReaderAt
	// closedCount files have been closed.
	closedCount int
}

// OpenCheckpoint describes what stands in for the removed prefix of the log. It can fail beside a
// merge of the index, and may then be repeated.
func (s *Store) OpenCheckpoint(clusterID event.ClusterID) (*CheckpointSource, error) {
	source := &CheckpointSource{Checkpoint: Checkpoint{ClusterID: clusterID, SourceName: s.config.Name, Base: s.log.Base()}}
	if err := errors.Join(s.addStateFile(source), s.addIndexFiles(source), source.openFilesFrom(0)); err != nil {
		source.Close()
		return nil, fmt.Errorf("open a checkpoint: %w", err)
	}
	return source, nil
}

// addStateFile adds the runs of key versions first, because files are installed in order.
func (s *Store) addStateFile(source *CheckpointSource) error {
	payload, err := vfs.ReadChecksummedFile(s.config.FS, s.getPath(logstate.CheckpointFileName))
	if err != nil {
		return err
	}
	machine, _, err := logstate.DecodeCheckpoint(payload, keyversion.Directory{})
	if err != nil {
		return err
	}
	for _, run := range machine.GetVersions().ListRuns() {
		name := keyversion.GetFileName(run.ID)
		source.openers = append(source.openers, func() (io.ReaderAt, error) { return s.config.FS.Open(s.getPath(name)) })
		source.Files = append(source.Files, CheckpointFile{Path: name, ContentID: run.ID, Size: run.CountBytes()})
	}
	source.addContents(logstate.CheckpointFileName, vfs.EncodeChecksummed(payload))
	return nil
}

// addIndexFiles adds the manifest last, because files are installed in order.
func (s *Store) addIndexFiles(source *CheckpointSource) error {
	index, err := dedup.ReadCheckpoint(s.config.FS, s.getPath(dedup.DirectoryName))
	if err != nil {
		return err
	}
	if index.LogPosition.EndOffset < source.Base.EndOffset {
		return fmt.Errorf("the request ID index is being rebuilt, and covers %d of %d events", index.LogPosition.EndOffset, source.Base.EndOffset)
	}
	for _, run := range index.Runs {
		path := filepath.Join(dedup.DirectoryName, run.Name)
		source.openers = append(source.openers, func() (io.ReaderAt, error) {
			file, err := s.config.FS.Open(s.getPath(path))
			return run.VerifyReads(file), err
		})
		source.Files = append(source.Files, CheckpointFile{Path: path, ContentID: run.ContentID, Size: run.Size})
	}
	if len(index.Runs) > 0 {
		source.addContents(filepath.Join(dedup.DirectoryName, index.ManifestName), index.ManifestContents)
	}
	return nil
}

func (c *CheckpointSource) addContents(path string, contents []byte) {
	c.Files = append(c.Files, CheckpointFile{Path: path, ContentID: xxh3.Hash(contents), Size: int64(len(contents))})
	c.openers = append(c.openers, func() (io.ReaderAt, error) { return bytes.NewReader(contents), nil })
}

// openFilesFrom opens up to maxOpenCheckpointFiles from Files[fileIndex] on, and no file that the reader has skipped.
func (c *CheckpointSource) openFilesFrom(fileIndex int) error {
	for len(c.contents) < min(fileIndex+maxOpenCheckpointFiles, len(c.openers)) {
		var opened io.ReaderAt
		if next := len(c.contents); next >= c.closedCount {
			var err error
			if opened, err = c.openers[next](); err != nil {
				return err
			}
		}
		c.contents = append(c.contents, opened)
	}
	return nil
}

// ReadChunk returns up to maxBytes from position. Damage to a run of the index gives dedup.ErrDamaged.
func (c *CheckpointSource) ReadChunk(position CheckpointPosition, maxBytes int64) ([]byte, error) {
	if position.FileIndex < c.closedCount || position.FileIndex >= len(c.Files) || position.Offset < 0 || position.Offset >= c.Files[position.FileIndex].Size {
		return nil, fmt.Errorf("the checkpoint has no byte %d in file %d", position.Offset, position.FileIndex)
	}
	if err := c.openFilesFrom(position.FileIndex); err != nil {
		return nil, err
	}
	chunk := make([]byte, min(maxBytes, c.Files[position.FileIndex].Size-position.Offset))
	_, err := c.contents[position.FileIndex].ReadAt(chunk, position.Offset)
	return chunk, err
}

// CloseFilesBefore releases the files that precede Files[fileIndex]. An open run keeps its disk
// space after a merge has replaced it.
func (c *CheckpointSource) CloseFilesBefore(fileIndex int) {
	for ; c.closedCount < min(fileIndex, len(c.Files)); c.closedCount++ {
		if c.closedCount >= len(c.contents) {
			continue
		}
		if file, isFile := c.contents[c.closedCount].(io.Closer); isFile {
			file.Close()
		}
	}
}

// Close releases all files.
func (c *CheckpointSource) Close() { c.CloseFilesBefore(len(c.Files)) }
