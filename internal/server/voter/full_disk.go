package voter

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

var errReserveExhausted = problem.Errorf(problem.StorageFull, "the voters' disks are full, and the rest of their reserve is for trims, the archive and revocations; free disk space and retry")

// mayUseWholeReserve reports whether write can lead to free space, or is an operator's that cannot wait for it.
// A cursor can stop a trim, and a setting can start a retention.
func mayUseWholeReserve(write event.StateWrite) bool {
	switch namespace, _, _ := strings.Cut(write.Key, "/"); namespace + "/" {
	case logstate.ArchivePrefix, logstate.VoterPrefix, logstate.TokenPrefix, logstate.SettingPrefix:
		return true
	case logstate.CursorPrefix:
		return write.Value == nil && !logstate.IsTimeAdvance(write)
	}
	return false
}

// submitWithinReserve is submitControlRecord, unless record would take the space that the remedies of full disks need.
func (c *consensus) submitWithinReserve(record event.ControlRecord) error {
	if c.getSummary().IsReserveExhausted && !mayUseWholeReserve(record.StateWrite) {
		return errReserveExhausted
	}
	return c.submitControlRecord(record)
}

func (s *storage) addDiskStatus(status *service.Status, dataDirectory string) {
	if s.isFull.Load() {
		status.Warnings = append(status.Warnings, fmt.Sprintf("the disk of %s is full; free space or enlarge it", dataDirectory))
	}
	if s.isBlocked.Load() {
		status.IsReady = false
		status.Warnings = append(status.Warnings, fmt.Sprintf("this voter stores no batch, and so counts toward no majority, until %s has space; "+
			"repair the archive, trim the log or enlarge the disk", dataDirectory))
	}
}

// freeFullDisk acts while a full disk keeps the log from advancing. It removes the segments that other voters know to be
// archived or trimmed. Retention would first have to store the record of that.
func (s *storage) freeFullDisk(ctx context.Context) error {
	var storedIndex event.Index
	for notify.Sleep(ctx, planInterval) {
		summary := s.consensus.getSummary()
		isBlocked := s.isFull.Load() && (summary.BacklogBytes > 0 || summary.CatchUp != raft.CatchUpNone) && summary.StoredIndex == storedIndex
		if storedIndex = summary.StoredIndex; !isBlocked {
			continue
		}
		if err := s.removeConfirmedSegments(ctx, s.findFullDiskLimit(ctx, storedIndex)); err != nil {
			return err
		}
	}
	return nil
}

// findFullDiskLimit returns the last batch, up to storedIndex, that removeConfirmedSegments may remove.
func (s *storage) findFullDiskLimit(ctx context.Context, storedIndex event.Index) event.Index {
	c, t := s.consensus, s.consensus.tieredLog
	var peerBaseIndex event.Index
	for _, peer := range c.listPeerRanges(ctx) {
		// The base of a peer with another history says nothing about this cluster's archive or trims.
		if removable := min(peer.baseIndex, storedIndex); removable > max(peerBaseIndex, t.Base().Index) && c.verifyPeer(ctx, peer.id) == nil {
			peerBaseIndex = removable
		}
	}
	fetchCtx, cancel := context.WithTimeout(ctx, planInterval)
	defer cancel()
	recordedIndex := min(max(t.findRemovableIndex(), t.fetchRemovableIndex(fetchCtx)), storedIndex)
	if t.archiver != nil {
		return max(peerBaseIndex, recordedIndex) // A peer with a larger disk keeps more, and a peer's base needs no leader.
	}
	// Only the replicated state outlasts these batches. A peer that has removed them has a durable checkpoint of it.
	return min(peerBaseIndex, recordedIndex)
}

// removeConfirmedSegments removes the segments through limit. With an archive, it verifies each directly before.
func (s *storage) removeConfirmedSegments(ctx context.Context, limit event.Index) error {
	c, t := s.consensus, s.consensus.tieredLog
	for _, end := range t.ListSegmentBases() {
		if end.Index <= t.Base().Index {
			continue
		}
		if end.Index > limit {
			break
		}
		if t.archiver != nil {
			if confirmedIndex, _ := t.archiver.ConfirmPrefix(ctx, end.Index); confirmedIndex < end.Index { // The status warns of the error.
				break
			}
		}
		if err := s.store.RemovePrefix(end.Index); errors.Is(err, vfs.ErrWriteFailed) {
			return err
		}
		c.state.RequestCheckpoint()
		c.pipeline.FlushIndex()
		if t.Base().Index < end.Index {
			break // The durable index does not cover the segment yet.
		}
	}
	return nil
}

// makeCheckpointSpace removes this voter's files of key versions if byteCount more of a checkpoint fit only without them.
func (s *storage) makeCheckpointSpace(ctx context.Context, byteCount int64) error {
	c := s.consensus
	if missingBytes := byteCount - c.tieredLog.GetFreeBytes(); missingBytes <= 0 || missingBytes > c.state.CountRunBytes() {
		return nil
	}
	if err := c.state.DiscardObsoleteRuns(ctx); err != nil {
		return fmt.Errorf("the checkpoint's %d bytes do not fit beside this voter's files of key versions, which stay until it has verified later ones on the leader: %w", byteCount, err)
	}
	return nil
}
