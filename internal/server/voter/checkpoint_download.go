package voter

import (
	"fmt"
	"iter"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/consensus/voterstore"
	"github.com/quorlog/quorlog/internal/net/transport"
)

// checkpointDownload is the receiving end of one connection on transport.ChannelCheckpoint.
type checkpointDownload struct {
	conn       *transport.Conn
	store      *voterstore.Store
	logger     *slog.Logger
	source     raft.VoterID
	getSummary func() raft.Summary
	progress   *atomic.Pointer[service.CatchUpProgress]
	// discardIndex frees the space of this voter's own index. The disk need not fit two.
	discardIndex func()
	// retainSegments precedes the removal of the stored batches through limit.
	retainSegments func(limit event.Index) error
	// makeSpace precedes a copy of byteCount.
	makeSpace func(byteCount int64) error
}

// copyCurrentCheckpoint returns a complete copy. If the source removes segments during the first
// pass, a second one adds the changed files of a newer checkpoint, which leaves less to replay.
func (d *checkpointDownload) copyCurrentCheckpoint() (staged *voterstore.CheckpointCopy, err error) {
	var stagedBase event.LogPosition
	for range maxPassCount {
		reply, err := callSource(d.conn, frameOpen)
		if err != nil {
			return nil, err
		}
		checkpoint, err := voterstore.DecodeCheckpoint(reply)
		if err != nil || staged != nil && checkpoint.Base == stagedBase {
			return staged, err
		}
		d.store.MarkCheckpointCopy()
		d.discardIndex()
		storedIndex := d.getSummary().StoredIndex
		if err := d.retainSegments(checkpoint.Base.Index); err != nil {
			return nil, err
		}
		if staged, err = d.store.BeginCheckpointCopy(checkpoint, storedIndex); err != nil {
			return nil, err
		}
		_, remainingBytes := staged.GetNextPosition()
		if err := d.makeSpace(remainingBytes); err != nil {
			return nil, err
		}
		d.logger.Info("copying a checkpoint in place of archived events; the voter then reopens its data directory",
			"source", d.conn.Peer().Name, "start_offset", checkpoint.Base.EndOffset, "remaining_bytes", remainingBytes)
		stagedBase = checkpoint.Base
		if err := d.copyChunks(staged, stagedBase); err != nil {
			return nil, err
		}
	}
	return staged, nil
}

func (d *checkpointDownload) copyChunks(staged *voterstore.CheckpointCopy, base event.LogPosition) error {
	getNextChunk, stop := iter.Pull(staged.ListMissingChunks(checkpointChunkBytes))
	defer stop()
	progress, startTime := service.CatchUpProgress{TargetEndOffset: base.EndOffset}, time.Now()
	_, totalBytes := staged.GetNextPosition()
	for inFlightCount := 0; progress.CopiedBytes < totalBytes; inFlightCount-- {
		for ; inFlightCount < maxChunksInFlight; inFlightCount++ {
			position, exists := getNextChunk()
			if !exists {
				break
			}
			if err := sendToSource(d.conn, frameRead, uint64(position.FileIndex), uint64(position.Offset)); err != nil {
				return err
			}
		}
		reply, err := receiveFromSource(d.conn, frameRead)
		if err != nil {
			return err
		}
		chunk, summary := reply[1:], d.getSummary()
		if err := staged.WriteChunk(chunk); err != nil {
			return err
		}
		if progress.CopiedBytes += int64(len(chunk)); d.source == summary.Leader {
			progress.BytesFromLeader += int64(len(chunk))
		}
		progress.EndOffset, progress.BytesPerSecond = summary.Commit.EndOffset, float64(progress.CopiedBytes)/time.Since(startTime).Seconds()
		progress.RemainingSeconds = float64(totalBytes-progress.CopiedBytes) / progress.BytesPerSecond
		d.progress.Store(new(progress))
	}
	return nil
}

// requestRange returns what the voter id stores. endOffset is this voter's.
func requestRange(conn *transport.Conn, id raft.VoterID, endOffset event.Offset) (peerRange, error) {
	reply, err := callSource(conn, frameRange, uint64(endOffset))
	if err != nil {
		return peerRange{}, err
	}
	decoder := wire.NewDecoder(reply)
	peer := peerRange{
		id: id, baseIndex: event.Index(decoder.ReadUvarint()), storedIndex: event.Index(decoder.ReadUvarint()),
		gapBytes: int64(decoder.ReadUvarint()), isCatchingUp: decoder.ReadBool(),
	}
	return peer, decoder.Finish()
}

func callSource(conn *transport.Conn, kind transport.Kind, arguments ...uint64) ([]byte, error) {
	if err := sendToSource(conn, kind, arguments...); err != nil {
		return nil, err
	}
	return receiveFromSource(conn, kind)
}

func sendToSource(conn *transport.Conn, kind transport.Kind, arguments ...uint64) error {
	var request wire.Encoder
	for _, argument := range arguments {
		request.PutUvarint(argument)
	}
	return conn.Send(kind, request.Buffer)
}

func receiveFromSource(conn *transport.Conn, kind transport.Kind) ([]byte, error) {
	conn.SetReceiveDeadline(time.Now().Add(checkpointRequestTimeout))
	reply, err := conn.Receive()
	if err == nil && (reply.Kind != kind || len(reply.Payload) == 0) {
		err = fmt.Errorf("%w: unexpected reply of kind %d", wire.ErrMalformed, reply.Kind)
	}
	return reply.Payload, err
}
