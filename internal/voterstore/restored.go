package voterstore

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/segment"
	"github.com/quorlog/quorlog/internal/vfs"
	"github.com/quorlog/quorlog/internal/wire"
)

const (
	originFileName = "restored"
	originVersion  = 1
)

// origin marks a data directory that was built from an archive. It is zero for any other.
type origin struct {
	source event.ClusterID
	// The restored log is the batches after base, through tip.
	base, tip event.Tip
}

// encode returns the payload of a checksummed file:
//
//	version u8 | source cluster ID | base tip | tip
func (o origin) encode() []byte {
	encoder := wire.Encoder{Buffer: []byte{originVersion}}
	o.source.Encode(&encoder)
	o.base.Encode(&encoder)
	o.tip.Encode(&encoder)
	return encoder.Buffer
}

func decodeOrigin(payload []byte) (origin, error) {
	decoder := wire.NewDecoder(payload)
	decoder.ReadVersion("restore record", originVersion)
	return origin{source: event.DecodeClusterID(decoder), base: event.DecodeTip(decoder), tip: event.DecodeTip(decoder)}, decoder.Finish()
}

// loadOrigin also supplies the log's base to a state that was never written. Once it has been,
// the voter can do without the file.
func loadOrigin(fileSystem vfs.FS, dataDirectory string, state *stateRecord) (origin, error) {
	payload, err := vfs.ReadChecksummedFile(fileSystem, filepath.Join(dataDirectory, originFileName))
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

// WriteRestoredLog completes a data directory that has the request ID index and the replicated
// state of an archive of cluster source. That archive ends at base, and batch follows it. The
// directory belongs to no voter or cluster yet. salt is as in segment.LogConfig.
func WriteRestoredLog(fileSystem vfs.FS, dataDirectory string, source event.ClusterID, base event.Tip, batch event.Batch, salt uint64) error {
	log, _, err := segment.OpenLog(segment.LogConfig{
		FS: fileSystem, Directory: filepath.Join(dataDirectory, LogDirectoryName), SegmentBytes: int64(len(batch)), Salt: salt, Base: base,
	})
	if err != nil {
		return err
	}
	defer log.Close()
	if err := log.Append([]event.Batch{batch}); err != nil {
		return err
	}
	return vfs.WriteChecksummedFile(fileSystem, filepath.Join(dataDirectory, originFileName), origin{source: source, base: base, tip: batch.Tip()}.encode())
}
