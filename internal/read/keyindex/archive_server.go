package keyindex

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/semaphore"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/read/feed"
	"github.com/quorlog/quorlog/internal/storage/objectstore"
)

// Archive is a voter's access to objects that are derived from the log, as in archive.Archiver.
type Archive interface {
	// ReadDerivedRange returns exactly length bytes, or an error that may wrap objectstore.ErrMissing.
	ReadDerivedRange(ctx context.Context, key string, offset, length int64) ([]byte, error)
	WriteDerivedObject(ctx context.Context, key string, contents []byte) error
}

// ArchiveServer runs on a voter, and gives followers, which have no credentials for the archive,
// access to its runs. Each file is in objects of layout.chunkPages pages:
//
//	key-index/FILE/CHUNK
//
// The key has no cluster ID, because FILE names the history, which a restored cluster shares with its source.
type ArchiveServer struct {
	layout
	archive     Archive
	uploadSlots *semaphore.Weighted
}

// NewArchiveServer returns an ArchiveServer. archive is nil on a voter without one.
func NewArchiveServer(archive Archive) *ArchiveServer {
	return &ArchiveServer{layout: getDefaultLayout(), archive: archive, uploadSlots: semaphore.NewWeighted(maxConcurrentUploads)}
}

// ServeConn is a voter's handler of transport.ChannelKeyIndex.
func (s *ArchiveServer) ServeConn(conn *transport.Conn) {
	// The role is empty without TLS.
	if role := conn.Peer().Role; role != service.RoleFollower && role != "" {
		return
	}
	feed.ServeCalls(conn, func(request transport.Frame) (transport.Kind, []byte) {
		switch {
		case s.archive == nil:
			return encodeReply(nil, errNoArchive)
		case request.Kind == kindRead:
			return encodeReply(s.serveRead(conn.Context(), request.Payload))
		case request.Kind == kindWrite:
			return encodeReply(nil, s.serveWrite(conn.Context(), request.Payload))
		}
		return encodeReply(nil, newKindError(request.Kind))
	})
}

func (s *ArchiveServer) getObjectKey(file fileID, pageNumber int) string {
	return fmt.Sprintf("%s/%s/%d", DirectoryName, file, pageNumber/s.chunkPages)
}

func (s *ArchiveServer) serveRead(ctx context.Context, payload []byte) ([]byte, error) {
	span, _, err := decodePageSpan(payload, transferPages)
	if err != nil {
		return nil, err
	}
	firstInChunk := span.first % s.chunkPages
	if firstInChunk+span.count > s.chunkPages {
		return nil, fmt.Errorf("%d pages from page %d are not in one chunk of %d", span.count, span.first, s.chunkPages)
	}
	pages, err := s.archive.ReadDerivedRange(ctx, s.getObjectKey(span.file, span.first), int64(firstInChunk*s.pageBytes), int64(span.count*s.pageBytes))
	if errors.Is(err, objectstore.ErrMissing) {
		return nil, errMissing
	}
	return pages, err
}

func (s *ArchiveServer) serveWrite(ctx context.Context, payload []byte) error {
	span, pages, err := decodePageSpan(payload, s.chunkPages)
	if err == nil {
		err = s.verifyPages(span, pages)
	}
	switch {
	case err != nil:
		return err
	case span.first%s.chunkPages != 0:
		return fmt.Errorf("page %d does not start a chunk of %d", span.first, s.chunkPages)
	case !s.uploadSlots.TryAcquire(1):
		return fmt.Errorf("this voter is already writing %d chunks", maxConcurrentUploads)
	}
	ctx, cancel := context.WithTimeout(ctx, uploadTimeout)
	defer cancel()
	// No context interrupts a write to a hung mount, and the voter's exit waits for this handler.
	result := make(chan error, 1)
	go func() {
		err := s.archive.WriteDerivedObject(ctx, s.getObjectKey(span.file, span.first), pages)
		s.uploadSlots.Release(1)
		result <- err
	}()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}
