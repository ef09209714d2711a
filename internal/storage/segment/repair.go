package segment

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/quorlog/quorlog/internal/base/event"
)

// ListDamage returns, in ascending order and without I/O, the batches that Repair still needs.
// Reads of the damaged batches of a partly repaired range fail until all of it is repaired.
func (l *Log) ListDamage() []Range {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	needed := joinRanges(l.damage, l.repairSpans)
	for i, damaged := range needed {
		needed[i].First = max(damaged.First, l.getSpool(damaged).logPosition.Index+1)
	}
	return needed
}

// ListUnreadableRanges is ListDamage, but includes the batches of unfinished repairs.
func (l *Log) ListUnreadableRanges() []Range {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return joinRanges(l.damage, l.repairSpans)
}

// RereadDamage is Read for a range of ListDamage, whose cause may have been a transient read error. The batches
// pass their own checksums but may be off the checksum chain, so they are only an input for Repair.
func (l *Log) RereadDamage(damaged Range, maxBytes int) ([]event.Batch, error) {
	isReached := newIndexTarget(damaged.First)
	// An index that was rebuilt during read errors can end too early.
	if segment, err := l.findView(isReached); err == nil && segment.index.end.logPosition != segment.end {
		l.mutex.Lock()
		l.cachedIndexes = slices.DeleteFunc(l.cachedIndexes, func(cached cachedIndex) bool { return cached.segment == segment.descriptor })
		l.mutex.Unlock()
	}
	_, batches, err := l.runQuery(query{isReached: isReached, through: damaged.Last, maxBytes: min(maxBytes, maxReadBytes), includesDamaged: true})
	return batches, err
}

// getSpool returns the zero value if the range has no spool, or has shrunk to within it.
func (l *Log) getSpool(damaged Range) spool {
	if current := l.spools[damaged.First]; current.logPosition.Index < damaged.Last {
		return current
	}
	return spool{}
}

// Repair replaces damage with consecutive committed batches from another member. It uses those
// that continue a range of ListDamage from its First, and ignores the others. When a range is
// complete and its checksum chain meets the local log, Repair rewrites the affected segments.
// After an error the range is listed in full again; one that matches event.ErrCorruptBatch
// means that the batches did not fit.
func (l *Log) Repair(batches []event.Batch) error {
	if len(batches) == 0 {
		return nil
	}
	if err := CheckContinuity(batches[0].LogPosition(), batches[1:]); err != nil {
		return err
	}
	damage := l.ListUnreadableRanges()
	l.discardStaleSpools(damage)
	offered := Range{First: batches[0].Index(), Last: batches[len(batches)-1].Index()}
	for _, damaged := range damage {
		next := max(damaged.First, l.getSpool(damaged).logPosition.Index+1)
		if next < offered.First || next > offered.Last {
			continue
		}
		if err := l.continueRepair(damaged, batches[next-offered.First:min(damaged.Last, offered.Last)+1-offered.First]); err != nil {
			l.discardSpool(damaged.First)
			return fmt.Errorf("repair %v in %s: %w", damaged, l.path, err)
		}
	}
	return nil
}

// discardStaleSpools removes the spools that start no range of damage.
func (l *Log) discardStaleSpools(damage []Range) {
	for _, first := range slices.Sorted(maps.Keys(l.spools)) {
		if !slices.ContainsFunc(damage, func(damaged Range) bool { return damaged.First == first }) {
			l.discardSpool(first)
		}
	}
}

func (l *Log) discardSpool(first event.Index) {
	// The next open removes the file if this fails.
	_ = l.fileSystem.Remove(l.getSpoolPath(first))
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.spools, first)
}

func (l *Log) continueRepair(damaged Range, batches []event.Batch) error {
	extended, err := l.extendSpool(damaged.First, l.getSpool(damaged), batches)
	if err != nil {
		return err
	}
	if extended.logPosition.Index < damaged.Last {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.spools[damaged.First] = extended
		return nil
	}
	defer l.discardSpool(damaged.First)
	if err = l.checkSuccessor(extended.logPosition); err == nil {
		err = l.installSpool(damaged, extended)
	}
	if errors.Is(err, ErrDamaged) {
		// A neighbor of the range is damaged too, and ListDamage now has the wider range.
		return nil
	}
	return err
}

// checkSuccessor verifies that the local log continues from log position.
func (l *Log) checkSuccessor(logPosition event.LogPosition) error {
	segment, err := l.findView(newIndexTarget(logPosition.Index))
	if err != nil {
		return err
	}
	expected := segment.end
	if expected.Index > logPosition.Index {
		successor, err := l.readRecordAt(logPosition.Index + 1)
		if err != nil {
			return err
		}
		expected = successor.previous
	}
	if logPosition != expected {
		return fmt.Errorf("%w: batch %d has checksum %#x, expected %#x", event.ErrCorruptBatch, logPosition.Index, logPosition.Checksum, expected.Checksum)
	}
	return nil
}

func (l *Log) installSpool(damaged Range, complete spool) error {
	file, err := l.fileSystem.Open(l.getSpoolPath(damaged.First))
	if err != nil {
		return err
	}
	defer file.Close()
	source := &spoolReader{file: file, size: complete.size}
	for err = source.readNextBatch(); err == nil && source.batch != nil; {
		err = l.repairSegment(source, damaged.Last)
	}
	return err
}
