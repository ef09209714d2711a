package voterstore

import (
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/storage/segment"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// Apply makes writes durable, in order, and then updates the freshness marker if the last is
// verified. Consecutive batches share one write and one fdatasync.
//
// An error that matches syscall.ENOSPC means that the disk is full and that a prefix of writes
// was applied. The next call must start with the same writes. Writes without batches need no
// space. Any other error matches vfs.ErrWriteFailed and is returned by every later call; the
// process must restart.
func (s *Store) Apply(writes []raft.DiskWrite) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.failure != nil || len(writes) == 0 {
		return s.failure
	}
	err := s.applyWrites(writes)
	if err == nil || errors.Is(err, syscall.ENOSPC) {
		return err
	}
	s.failure = vfs.WrapWriteFailure(err)
	return s.failure
}

func (s *Store) applyWrites(writes []raft.DiskWrite) error {
	// An unverified voter must have no marker. Otherwise a wiped voter could copy a few batches,
	// be killed, cover its marker and vote without the entries that it had acknowledged.
	if slices.ContainsFunc(writes, func(write raft.DiskWrite) bool { return !write.IsVerified }) {
		// The marker may be the only evidence of a loss, so it stays until the state records that.
		if state := writes[0].State; s.marker.isValid && state != nil && state.HasLostData {
			s.marker.isValid = false // It must not be rewritten to describe this disk.
			if err := s.writeState(state, false); err != nil {
				return err
			}
		}
		if err := s.marker.remove(); err != nil {
			return err
		}
	}
	// Repeating a completed write could put an old State beside newer batches.
	remaining := writes
	for len(remaining) > 0 && remaining[0].Sequence < s.retrySequence {
		remaining = remaining[1:]
	}
	for len(remaining) > 0 {
		s.retrySequence = remaining[0].Sequence
		batches, writeCount := mergeBatches(remaining)
		if err := s.writeState(remaining[0].State, len(batches) > 0); err != nil {
			return err
		}
		if err := s.writeBatches(batches); err != nil {
			return err
		}
		remaining = remaining[writeCount:]
	}
	// A vote does not wait for another file.
	if slices.ContainsFunc(writes, func(write raft.DiskWrite) bool { return len(write.Batches) > 0 }) {
		if err := s.recordLastSegment(); err != nil {
			return err
		}
	}
	s.retrySequence = 0
	if !writes[len(writes)-1].IsVerified {
		return nil
	}
	if err := s.discardLostBatches(); err != nil {
		return err
	}
	return s.marker.write(s.describeDisk())
}

// mergeBatches joins the batches of the first write and of the following ones that only extend them.
func mergeBatches(writes []raft.DiskWrite) (batches []event.Batch, writeCount int) {
	batches = slices.Clip(writes[0].Batches)
	for writeCount = 1; writeCount < len(writes); writeCount++ {
		next := &writes[writeCount]
		isTruncating := len(batches) > 0 && len(next.Batches) > 0 && next.Batches[0].Index() != batches[len(batches)-1].Index()+1
		if next.State != nil || isTruncating {
			break
		}
		batches = append(batches, next.Batches...)
	}
	return batches, writeCount
}

// writeState stores state unless it is nil or unchanged. Before the first batch it stores a
// record in any case, because a log without one counts as a loss.
func (s *Store) writeState(state *raft.HardState, hasBatches bool) error {
	isStored := s.state.current.stateCounter > 0
	if state == nil && (isStored || !hasBatches) {
		return nil
	}
	record := s.state.current
	if state != nil {
		record.hardState = *state
	}
	if isStored && record.hardState == s.state.current.hardState {
		return nil
	}
	if err := s.log.SetClusterID(record.hardState.ClusterID); err != nil {
		return err
	}
	// A process killed during this write leaves either state on the disk.
	if err := s.relaxMarker(func(relaxed *marker) {
		relaxed.nextIdentity, relaxed.nextStateHash = s.hashIdentity(&record.hardState), hashState(&record.hardState)
	}); err != nil {
		return err
	}
	return s.state.write(record)
}

// relaxMarker rewrites an existing marker so that the disk covers it both before and after the next step.
func (s *Store) relaxMarker(modify func(*marker)) error {
	if !s.marker.isValid {
		return nil
	}
	relaxed := s.describeDisk()
	modify(&relaxed)
	return s.marker.write(relaxed)
}

func (s *Store) writeBatches(batches []event.Batch) error {
	if len(batches) == 0 {
		return nil
	}
	// Batches that are already stored stay in place. They may have been acknowledged, and a
	// crash between removing and rewriting them would lose them.
	storedCount, err := s.countStoredBatches(batches)
	if err != nil {
		return err
	}
	from := batches[0].Index() + event.Index(storedCount)
	batches = batches[storedCount:]
	if from <= s.log.LogPosition().Index {
		if err := s.beginTruncation(from, batches); err != nil {
			return fmt.Errorf("truncate the log from index %d: %w", from, err)
		}
	}
	if err := s.finishTruncation(); err != nil {
		return err
	}
	return s.log.Append(batches)
}

// countStoredBatches returns the length of the prefix of batches that the log holds intact.
func (s *Store) countStoredBatches(batches []event.Batch) (count int, err error) {
	through := min(batches[len(batches)-1].Index(), s.log.LogPosition().Index)
	for count < len(batches) && batches[count].Index() <= through {
		stored, err := s.log.Read(batches[count].Index(), through, comparisonReadBytes)
		if errors.Is(err, segment.ErrDamaged) {
			break
		} else if err != nil {
			return 0, err
		}
		for _, batch := range stored {
			if batch.Checksum() != batches[count].Checksum() {
				return count, nil
			}
			count++
		}
	}
	return count, nil
}

// beginTruncation commits to a truncation with one state write, which makes it atomic: from
// then on the log opens without the batches, whatever is left of them in the files.
func (s *Store) beginTruncation(from event.Index, replacements []event.Batch) error {
	kept, err := s.log.FindLogPosition(from - 1)
	if err != nil {
		return err
	}
	if err := segment.CheckContinuity(kept, replacements); err != nil {
		return err
	}
	if err := s.relaxMarker(func(relaxed *marker) {
		relaxed.logPositionIndex, relaxed.logPositionChecksum = kept.Index, kept.Checksum
	}); err != nil {
		return err
	}
	record := s.state.current
	record.truncateFrom = from
	record.logCounterBase += uint64(s.log.LogPosition().Index-kept.Index) + 1
	return s.state.write(record)
}

// finishTruncation completes the recorded truncation, if any, which may be an earlier process's.
func (s *Store) finishTruncation() error {
	if s.state.current.truncateFrom == 0 {
		return nil
	}
	record := s.state.current
	if err := s.log.Truncate(record.truncateFrom); err != nil {
		return err
	}
	record.truncateFrom = 0
	return s.state.write(record)
}
