package voter

import (
	"context"
	"errors"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// freeFullDisk acts while a full disk blocks the log's writes. It removes the indexed segments that
// a peer has removed, once it has found them in the archive. Retention would first have to store the archive's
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
		if limit = c.tieredLog.confirmArchivedPrefix(ctx, limit); limit <= c.tieredLog.Base().Index {
			continue
		}
		if err := s.store.RemovePrefix(limit); errors.Is(err, vfs.ErrWriteFailed) {
			return err
		}
		c.state.RequestCheckpoint()
		c.pipeline.FlushIndex()
	}
	return nil
}
