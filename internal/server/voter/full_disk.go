package voter

import (
	"context"
	"errors"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// freeFullDisk acts while a full disk blocks the log's writes. It removes the segments that
// a peer has removed, once it has verified them in the archive. Retention would first have to store the archive's
// record of them, which can be a whole outage later in the log.
func (s *storage) freeFullDisk(ctx context.Context) error {
	c := s.consensus
	var storedIndex event.Index
	for notify.Sleep(ctx, planInterval) {
		summary := c.getSummary()
		isBlocked := s.isFull.Load() && summary.BacklogBytes > 0 && summary.StoredIndex == storedIndex
		if storedIndex = summary.StoredIndex; !isBlocked {
			continue
		}
		var limit event.Index
		for _, peer := range c.listPeerRanges(ctx) {
			// The base of a peer with another history says nothing about this cluster's archive.
			if removable := min(peer.baseIndex, storedIndex); removable > max(limit, c.tieredLog.Base().Index) && c.verifyPeer(ctx, peer.id) == nil {
				limit = removable
			}
		}
		if err := s.removeConfirmedSegments(ctx, limit); err != nil {
			return err
		}
	}
	return nil
}

// removeConfirmedSegments removes the segments through limit, each directly after its verification.
func (s *storage) removeConfirmedSegments(ctx context.Context, limit event.Index) error {
	c := s.consensus
	for _, end := range c.tieredLog.ListSegmentBases() {
		if end.Index <= c.tieredLog.Base().Index {
			continue
		}
		if end.Index > limit || c.tieredLog.confirmArchivedPrefix(ctx, end.Index) < end.Index {
			break
		}
		if err := s.store.RemovePrefix(end.Index); errors.Is(err, vfs.ErrWriteFailed) {
			return err
		}
		c.state.RequestCheckpoint()
		c.pipeline.FlushIndex()
		if c.tieredLog.Base().Index < end.Index {
			break // The durable index does not cover the segment yet.
		}
	}
	return nil
}
