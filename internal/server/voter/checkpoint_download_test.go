package voter

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/consensus/voterstore"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// scriptedSource serves checkpoints in turn, and then repeats the last one.
type scriptedSource struct {
	checkpoints  []voterstore.Checkpoint
	isCommitSlow bool
	// isReplyDeferred, unless nil, selects the reads whose reply waits for the next request.
	isReplyDeferred func(readCount int64) bool
	readCount       atomic.Int64
}

func generateChunk(file voterstore.CheckpointFile, offset int64) []byte {
	chunk := make([]byte, min(checkpointChunkBytes, file.Size-offset))
	_, _ = rand.NewChaCha8([32]byte{byte(file.ContentID), byte(offset / checkpointChunkBytes)}).Read(chunk) // It cannot fail.
	return chunk
}

func (s *scriptedSource) serveConn(conn *transport.Conn) {
	openCount := 0
	var replies [][]byte
	for request, err := conn.Receive(); err == nil; request, err = conn.Receive() {
		var reply wire.Encoder
		isDeferred := false
		switch decoder := wire.NewDecoder(request.Payload); request.Kind {
		case frameOpen:
			openCount = min(openCount+1, len(s.checkpoints))
			reply.Buffer = s.checkpoints[openCount-1].Encode()
		default:
			reply.PutBool(s.isCommitSlow)
			file := s.checkpoints[openCount-1].Files[decoder.ReadUvarint()]
			reply.Buffer = append(reply.Buffer, generateChunk(file, int64(decoder.ReadUvarint()))...)
			readCount := s.readCount.Add(1)
			isDeferred = s.isReplyDeferred != nil && s.isReplyDeferred(readCount)
		}
		for replies = append(replies, reply.Buffer); !isDeferred && len(replies) > 0; replies = replies[1:] {
			_ = conn.Send(request.Kind, replies[0]) // The download reports a closed connection.
		}
	}
}

// requireDownload checks that a download stages every byte of the checkpoint of its last pass.
func (s *scriptedSource) requireDownload(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	segmenttest.RequireNoError(t, err)
	var server sync.WaitGroup
	server.Go(func() {
		transport.Serve(t.Context(), listener, &transport.Identity{Name: "a"}, transport.Handlers{transport.ChannelCheckpoint: s.serveConn})
	})
	t.Cleanup(server.Wait)
	conn, err := transport.Dialer{Identity: &transport.Identity{Name: "b"}}.Dial(t.Context(), listener.Addr().String(), transport.ChannelCheckpoint)
	segmenttest.RequireNoError(t, err)
	defer conn.Close()
	directory := t.TempDir()
	store, _, err := voterstore.Open(voterstore.Config{
		FS: vfs.OS, RuntimeFS: vfs.OS, DataDirectory: directory, RuntimeDirectory: t.TempDir(),
		BootID: "boot", Name: "b", VoterNames: []string{"a", "b", "c"}, SegmentBytes: 1 << 20,
	})
	segmenttest.RequireNoError(t, err)
	defer store.Close()

	download := checkpointDownload{
		conn: conn, store: store, logger: slog.New(slog.DiscardHandler), discardIndex: func() {}, retainSegments: func(event.Index) error { return nil },
		makeSpace:  func(int64) error { return nil },
		getSummary: func() raft.Summary { return raft.Summary{} }, progress: new(atomic.Pointer[service.CatchUpProgress]),
	}
	_, err = download.copyCurrentCheckpoint()
	segmenttest.RequireNoError(t, err)
	for _, file := range s.checkpoints[min(len(s.checkpoints), maxPassCount)-1].Files {
		var expected []byte
		for int64(len(expected)) < file.Size {
			expected = append(expected, generateChunk(file, int64(len(expected)))...)
		}
		if staged, err := os.ReadFile(filepath.Join(directory, "checkpoint", file.Path)); !bytes.Equal(staged, expected) {
			t.Errorf("the staged %s has %d bytes that differ from the source's %d; the error is %v", file.Path, len(staged), file.Size, err)
		}
	}
}

const sharedChunkCount = 41

var sharedRun = voterstore.CheckpointFile{Path: "index/shared", ContentID: 1, Size: sharedChunkCount*checkpointChunkBytes - 7}

func TestDownloadContinuesWithOneNewerCheckpointWhileSegmentsAreRemoved(t *testing.T) {
	for _, isCommitSlow := range []bool{false, true} {
		source := scriptedSource{isCommitSlow: isCommitSlow, checkpoints: []voterstore.Checkpoint{
			{Base: event.LogPosition{Index: 10}, Files: []voterstore.CheckpointFile{sharedRun, {Path: "index/merged", ContentID: 2, Size: 100}}},
			{Base: event.LogPosition{Index: 20}, Files: []voterstore.CheckpointFile{sharedRun, {Path: "index/new", ContentID: 3, Size: checkpointChunkBytes}}},
			{Base: event.LogPosition{Index: 30}, Files: []voterstore.CheckpointFile{sharedRun}},
		}}
		source.requireDownload(t)
		// The last chunk of sharedRun is read twice, because a resumed copy distrusts its last sync interval.
		if readCount, expected := source.readCount.Load(), int64(sharedChunkCount+3); readCount != expected {
			t.Errorf("with isCommitSlow %v, the download read %d chunks, expected %d", isCommitSlow, readCount, expected)
		}
	}
}

func TestDownloadKeepsSeveralChunksInFlight(t *testing.T) {
	const firstDeferredRead = 10
	source := scriptedSource{
		checkpoints: []voterstore.Checkpoint{{Files: []voterstore.CheckpointFile{sharedRun}}},
		isReplyDeferred: func(readCount int64) bool {
			return readCount >= firstDeferredRead && readCount < firstDeferredRead+maxChunksInFlight-1
		},
	}
	source.requireDownload(t)
}
