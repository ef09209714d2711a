package voter

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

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
	if !c.getSummary().IsReserveExhausted {
		c.timeAdvanceLimiter.resetInterval()
		c.blockingCursorLimiter.resetInterval()
	} else if !mayUseWholeReserve(record.StateWrite) && !c.admitLimitedWrite(record.StateWrite) {
		return errReserveExhausted
	}
	return c.submitControlRecord(record)
}

// admitLimitedWrite admits, at a falling rate, the writes that end a read with an end time, or move a cursor that stops the retention.
func (c *consensus) admitLimitedWrite(write event.StateWrite) bool {
	byteCount := len(write.Key) + len(write.Value)
	if logstate.IsTimeAdvance(write) {
		return c.timeAdvanceLimiter.admitWrite(time.Now(), byteCount)
	}
	hasKey := func(cursor service.PassedCursor) bool { return logstate.CursorPrefix+cursor.Name == write.Key }
	blocking := c.tieredLog.blockingCursors.Load()
	return blocking != nil && slices.ContainsFunc(*blocking, hasKey) && c.blockingCursorLimiter.admitWrite(time.Now(), byteCount)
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

// freeFullDisk acts while a full disk keeps the log from advancing, or has no room for checkpoints. It removes segments that
// are archived or trimmed. Retention would first have to store the record of that, and a checkpoint with the record.
func (s *storage) freeFullDisk(ctx context.Context) error {
	c := s.consensus
	var storedIndex event.Index
	for wasFull := false; notify.Sleep(ctx, planInterval); {
		summary, isFull := c.getSummary(), s.isFull.Load()
		if isFull && !wasFull { // The reserve still has room for these, and what they cover needs no other write before its removal.
			c.state.RequestCheckpoint()
			c.pipeline.FlushIndex()
		}
		needsSpace := summary.BacklogBytes > 0 || summary.CatchUp != raft.CatchUpNone || c.tieredLog.GetFreeBytes() < s.store.GetSegmentBytes()
		isBlocked := isFull && needsSpace && summary.StoredIndex == storedIndex
		if wasFull, storedIndex = isFull, summary.StoredIndex; !isBlocked {
			continue
		}
		if err := s.removeConfirmedSegments(ctx, min(s.findFullDiskLimit(ctx), storedIndex)); err != nil {
			return err
		}
	}
	return nil
}

// findFullDiskLimit returns the last batch that removeConfirmedSegments may remove.
func (s *storage) findFullDiskLimit(ctx context.Context) event.Index {
	c, t := s.consensus, s.consensus.tieredLog
	peerBases := make([]event.Index, c.voterCount)
	for _, peer := range c.listPeerRanges(ctx) {
		// The base of a peer with another history says nothing about this cluster's archive or trims.
		if peer.baseIndex > t.Base().Index && c.verifyPeer(ctx, peer.id) == nil {
			peerBases[peer.id] = peer.baseIndex
		}
	}
	fetchCtx, cancel := context.WithTimeout(ctx, planInterval)
	defer cancel()
	ownIndex, leaderIndex := t.findRemovableIndex(), t.fetchRemovableIndex(fetchCtx)
	if t.archiver != nil {
		return max(ownIndex, leaderIndex, slices.Max(peerBases)) // A peer with a larger disk keeps more, and a peer's base needs no leader.
	}
	var checkpointIndex event.Index
	if machine, err := c.state.ReadCheckpoint(); err == nil {
		checkpointIndex = machine.LogPosition().Index
	}
	return selectTrimmedLimit(ownIndex, leaderIndex, checkpointIndex, peerBases)
}

// selectTrimmedLimit is findFullDiskLimit without an archive. ownIndex and leaderIndex are the trims that this voter and the leader know,
// and peerBases has an element for each voter. Only the replicated state outlasts the batches, so it must be durable
// beyond them: in this voter's checkpoint, or on a majority that has removed them.
func selectTrimmedLimit(ownIndex, leaderIndex, checkpointIndex event.Index, peerBases []event.Index) event.Index {
	trimmedIndex := max(ownIndex, min(leaderIndex, slices.Max(peerBases)))
	majorityBase := slices.Sorted(slices.Values(peerBases))[(len(peerBases)-1)/2]
	return min(trimmedIndex, max(checkpointIndex, majorityBase))
}

// removeConfirmedSegments removes the segments through limit, until the disk has space. With an archive, it verifies each directly before.
func (s *storage) removeConfirmedSegments(ctx context.Context, limit event.Index) error {
	c, t := s.consensus, s.consensus.tieredLog
	for _, end := range t.ListSegmentBases() {
		if end.Index <= t.Base().Index {
			continue
		}
		if end.Index > limit || t.GetFreeBytes() > t.getMinFreeBytes() {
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
