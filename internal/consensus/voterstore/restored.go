package voterstore

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/storage/segment"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

const (
	originFileName = "restored"
	originVersion  = 1
)

// origin marks a data directory that a restore built. It is zero for any other.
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

// RestoredLog writes the log of a data directory that belongs to no voter or cluster yet.
type RestoredLog struct {
	fileSystem    vfs.FS
	dataDirectory string
	log           *segment.Log
}

// CreateRestoredLog starts a log after base. segmentBytes and salt are as in segment.LogConfig.
func CreateRestoredLog(fileSystem vfs.FS, dataDirectory string, base event.Tip, segmentBytes int64, salt uint64) (*RestoredLog, error) {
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

// Finish marks the directory as restored from cluster source. It already has the request ID index
// and the replicated state.
func (r *RestoredLog) Finish(source event.ClusterID) error {
	restored := origin{source: source, base: r.log.Base(), tip: r.log.Tip()}
	return vfs.WriteChecksummedFile(r.fileSystem, filepath.Join(r.dataDirectory, originFileName), restored.encode())
}

// Close writes nothing.
func (r *RestoredLog) Close() { r.log.Close() }
