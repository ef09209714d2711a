package chaos

import (
	"context"
	"encoding/base32"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"sync"
	"time"

	"github.com/google/uuid"
	"golang.org/x/sync/errgroup"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/consensus/voterstore"
	"github.com/quorlog/quorlog/internal/storage/dedup"
	"github.com/quorlog/quorlog/internal/storage/segment"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

const (
	// MaxFillerIDCount is the number of distinct filler request IDs.
	MaxFillerIDCount = 1 << 32
	// With these sizes a billion appends fill 66,667 segments, as many as 4.5 TB does in production.
	fillerBatchAppends = 1000
	fillerSegmentBytes = 284 << 10
	fillerWriteBatches = 1500
)

var fillerEncoding = base32.StdEncoding.WithPadding(base32.NoPadding)

// appendFillerID appends the request ID at offset. It is short, which saves space in the log and
// makes no difference to the index, which stores hashes. One in each batch is a random UUID;
// without those, the runs' bounds would prove every UUID of the load absent.
func appendFillerID(buffer []byte, offset event.Offset) []byte {
	var scrambled [4]byte
	// Multiplication by an odd number is a bijection.
	binary.BigEndian.PutUint32(scrambled[:], uint32(offset)*0x9e3779b1)
	if offset%fillerBatchAppends != 0 {
		return fillerEncoding.AppendEncode(buffer, scrambled[:])
	}
	id := uuid.NewSHA1(uuid.Nil, fmt.Append(nil, offset))
	id[6] = id[6]&0x0f | 0x40 // Version 4.
	return append(buffer, id.String()...)
}

// BuildFillerLog builds a log of idCount empty events, each with its own indexed request ID. It
// needs 40 bytes of disk and 24 bytes of memory for each.
func BuildFillerLog(ctx context.Context, dataParent string, idCount int) (*PrebuiltLog, error) {
	directory, err := os.MkdirTemp(dataParent, "quorlog-chaos-history-")
	if err != nil {
		return nil, err
	}
	defer debug.FreeOSMemory()
	l := &PrebuiltLog{directory: directory, isBuilt: true, state: raft.HardState{ClusterID: event.ClusterID(uuid.New()), IsEstablished: true, Term: 1}}
	writers, ctx := errgroup.WithContext(ctx)
	isWritten := make(chan struct{})
	writers.Go(func() error {
		defer close(isWritten)
		return l.writeFiller(ctx, event.Offset(idCount))
	})
	writers.Go(func() error {
		config := dedup.Config{FS: vfs.OS, Directory: filepath.Join(l.getDataDirectory(), dedup.DirectoryName), Hash: dedup.SipHash}
		return dedup.Build(ctx, config, idCount, appendFillerID, func() (event.LogPosition, error) {
			<-isWritten
			return l.logPosition, nil
		})
	})
	if err := writers.Wait(); err != nil {
		return nil, errors.Join(fmt.Errorf("build a log of %d request IDs: %w", idCount, err), l.Remove())
	}
	return l, nil
}

func (l *PrebuiltLog) writeFiller(ctx context.Context, endOffset event.Offset) error {
	log, _, err := segment.OpenLog(segment.LogConfig{
		FS: unsyncedFS{vfs.OS}, Directory: filepath.Join(l.getDataDirectory(), voterstore.LogDirectoryName), SegmentBytes: fillerSegmentBytes,
	})
	if err != nil {
		return err
	}
	defer log.Close()
	template, err := event.NewAppend("filler", "", event.Event{})
	if err := errors.Join(err, log.SetClusterID(l.state.ClusterID)); err != nil {
		return err
	}
	l.eventBytes = int64(endOffset) * int64(len(template.Payload))
	writes, writeCtx := errgroup.WithContext(ctx)
	writes.SetLimit(1)
	for l.logPosition.EndOffset < endOffset && writeCtx.Err() == nil {
		batches := l.generateFiller(template, endOffset)
		writes.Go(func() error { return log.Append(batches) })
	}
	return errors.Join(writes.Wait(), context.Cause(ctx))
}

// generateFiller returns the next fillerWriteBatches batches, or fewer at endOffset.
func (l *PrebuiltLog) generateFiller(template event.Append, endOffset event.Offset) (batches []event.Batch) {
	encoded := make([]event.DetachedBatch, min(fillerWriteBatches, (endOffset-l.logPosition.EndOffset+fillerBatchAppends-1)/fillerBatchAppends))
	var encoders sync.WaitGroup
	for i := range encoded {
		encoders.Go(func() {
			firstOffset := l.logPosition.EndOffset + event.Offset(i*fillerBatchAppends)
			draft := event.UnencodedBatch{
				Term: l.state.Term, CommitIndex: l.logPosition.Index + event.Index(i), Timestamp: event.Timestamp(time.Now().UnixNano()),
				FeatureLevel: wire.MaxFeatureLevel, Appends: make([]event.Append, min(fillerBatchAppends, endOffset-firstOffset)),
			}
			var requestID []byte
			for j := range draft.Appends {
				requestID = appendFillerID(requestID[:0], firstOffset+event.Offset(j))
				draft.Appends[j] = template
				draft.Appends[j].RequestID = string(requestID)
			}
			encoded[i] = draft.Encode(event.CodecNone)
		})
	}
	encoders.Wait()
	for _, detached := range encoded {
		batches = append(batches, l.chainBatch(detached))
	}
	return batches
}

// unsyncedFS omits the two syncs of each new segment, which would take minutes in all.
type unsyncedFS struct{ vfs.FS }

type unsyncedFile struct{ vfs.File }

func (f unsyncedFS) OpenReadWrite(path string) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(path)
	return unsyncedFile{file}, err
}

func (unsyncedFS) SyncDirectory(string) error { return nil }
func (unsyncedFile) Sync() error              { return nil }
