package voter

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/quorlog/quorlog/internal/base/background"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/consensus/voterstore"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/storage/dedup"
)

// transport.ChannelCheckpoint carries requests, which are answered in order. A reply has the kind
// of its request, and a failure closes the connection. Files are read in order.
//
//	kind        request                               reply
//	frameRange  the receiver's end offset uvarint     base index uvarint | stored index uvarint | gap bytes uvarint | is catching up bool
//	frameOpen   empty                                 voterstore.Checkpoint
//	frameRead   file index uvarint | offset uvarint   0 u8 | the file's next checkpointChunkBytes, or its rest
const (
	frameRange transport.Kind = iota + 1
	frameOpen
	frameRead
)

// checkpointSession serves one connection.
type checkpointSession struct {
	log *tieredLog
	// source is empty before frameOpen.
	source *voterstore.CheckpointSource
}

// serveCheckpoints is the handler of transport.ChannelCheckpoint. It needs neither a leader nor the archive.
func (t *tieredLog) serveCheckpoints(conn *transport.Conn) {
	session := checkpointSession{log: t, source: &voterstore.CheckpointSource{}}
	defer func() { session.source.Close() }()
	for conn.Peer().ClusterID == t.GetClusterID() {
		conn.SetReceiveDeadline(time.Now().Add(checkpointRequestTimeout))
		request, err := conn.Receive()
		if err != nil {
			return
		}
		reply, err := session.answerRequest(conn.Context(), request)
		if err != nil {
			t.consensus.logger.Warn("cannot serve a checkpoint", "receiver", conn.Peer().Name, "error", err)
		}
		if err != nil || conn.Send(request.Kind, reply...) != nil {
			return
		}
	}
}

func (s *checkpointSession) answerRequest(ctx context.Context, request transport.Frame) (parts [][]byte, err error) {
	var reply wire.Encoder
	switch decoder := wire.NewDecoder(request.Payload); request.Kind {
	case frameRange:
		summary := s.log.consensus.getSummary()
		reply.PutUvarint(uint64(s.log.Base().Index))
		reply.PutUvarint(uint64(summary.StoredIndex))
		reply.PutUvarint(uint64(s.log.describeWindow().EstimateRemovedBytes(event.Offset(decoder.ReadUvarint()), summary.Commit.EndOffset)))
		reply.PutBool(summary.CatchUp != raft.CatchUpNone)
		return [][]byte{reply.Buffer}, decoder.Finish()
	case frameOpen:
		opened, err := s.log.store.OpenCheckpoint(s.log.GetClusterID())
		if err != nil {
			return nil, err
		}
		s.source.Close()
		s.source = opened
		return [][]byte{opened.Encode()}, decoder.Finish()
	case frameRead:
		position := voterstore.CheckpointPosition{FileIndex: int(decoder.ReadUvarint()), Offset: int64(decoder.ReadUvarint())}
		s.source.CloseFilesBefore(position.FileIndex)
		// A quorum that waits for the receiver commits nothing, which lifts the rate.
		if err := s.log.host.Scheduler.WaitForBudget(ctx, background.Step{Class: background.ClassCheckpoint, ByteCount: checkpointChunkBytes}); err != nil {
			return nil, err
		}
		chunk, err := s.source.ReadChunk(position, checkpointChunkBytes)
		if errors.Is(err, dedup.ErrDamaged) {
			// This voter offers no checkpoint during the rebuild, so the receiver turns to another source.
			s.log.consensus.pipeline.ReportDamagedRun(s.source.Files[position.FileIndex].ContentID, err)
		}
		reply.PutBool(false)
		return [][]byte{reply.Buffer, chunk}, errors.Join(decoder.Finish(), err)
	}
	return nil, fmt.Errorf("%w: unexpected frame kind %d", wire.ErrMalformed, request.Kind)
}
