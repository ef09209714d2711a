package keyversion

import (
	"cmp"
	"context"
	"slices"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// SizeClass selects runs for merges. Each class can have a merge at a time, so that one of hours lets no small runs accumulate.
type SizeClass int

// The size classes.
const (
	SmallRuns SizeClass = iota
	LargeRuns
	SizeClassCount
)

const (
	minLargeRunBytes = 256 << 20
	minMergeRuns     = 4
	maxMergeRuns     = 16
	// maxFlushBytes bounds the memory for sorting, except for one table.
	maxFlushBytes = 32 << 20
)

// Store is the versions of all keys. The zero value is empty. It is not safe for concurrent use.
type Store struct {
	// Invariant: a key's version in a table is higher than in any earlier table, and than in any run.
	// The first fullCount tables never change again, and at most one follows them.
	tables      []*Table
	fullCount   int
	memoryBytes int
	// runs is replaced and never modified.
	runs       []Run
	flushCount int
}

// Set ends the newest table once that has tableBytes.
func (s *Store) Set(key string, newest service.KeyVersion, tableBytes int) {
	if len(s.tables) == s.fullCount {
		s.tables = append(s.tables, NewTable())
	}
	table := s.tables[s.fullCount]
	previousBytes := table.byteCount
	table.Set(key, newest)
	if s.memoryBytes += table.byteCount - previousBytes; table.byteCount >= tableBytes {
		s.EndTable()
	}
}

// EndTable makes all tables due for a flush.
func (s *Store) EndTable() { s.fullCount = len(s.tables) }

// FindInMemory returns the zero value if only ListRuns may have key.
func (s *Store) FindInMemory(key string) (newest service.KeyVersion) {
	for index := len(s.tables) - 1; index >= 0 && newest.Version == 0; index-- {
		newest = s.tables[index].Find(key)
	}
	return newest
}

// ListRuns returns a slice that never changes.
func (s *Store) ListRuns() []Run { return s.runs }

// CountFlushes changes whenever keys leave memory, and so whenever Prober.Find on ListRuns may have another result.
func (s *Store) CountFlushes() int { return s.flushCount }

// CountMemoryBytes returns the size of the tables' records.
func (s *Store) CountMemoryBytes() int { return s.memoryBytes }

// SetSource states where the runs of a decoded Store are. It must precede any read of them.
func (s *Store) SetSource(source Source) {
	s.runs = slices.Clone(s.runs)
	for index := range s.runs {
		s.runs[index].Source = source
	}
}

// PlanFlush returns nil unless a table is full. Flushes must not overlap.
func (s *Store) PlanFlush() *Job {
	if s.fullCount == 0 {
		return nil
	}
	job := &Job{}
	for byteCount := 0; len(job.tables) < s.fullCount && byteCount < maxFlushBytes; {
		next := s.tables[len(job.tables)]
		job.tables, byteCount = append(job.tables, next), byteCount+next.byteCount
	}
	return job
}

// PlanMerge returns nil unless one is due. It takes the smallest runs, up to one that is no larger than those before it together.
// So each merge at least doubles the run of every record, and the number of runs is logarithmic. Merges of one class must not overlap.
func (s *Store) PlanMerge(class SizeClass) *Job {
	runs := slices.DeleteFunc(slices.Clone(s.runs), func(run Run) bool { return run.recordBytes >= minLargeRunBytes != (class == LargeRuns) })
	slices.SortStableFunc(runs, func(a, b Run) int { return cmp.Compare(a.recordBytes, b.recordBytes) })
	mergedCount, smallerBytes := 0, int64(0)
	for index, run := range runs[:min(len(runs), maxMergeRuns)] {
		if run.recordBytes <= smallerBytes {
			mergedCount = index + 1
		}
		smallerBytes += run.recordBytes
	}
	if mergedCount < minMergeRuns {
		return nil
	}
	return &Job{runs: runs[:mergedCount]}
}

// CompleteJob replaces the inputs of a job of this Store with its result.
func (s *Store) CompleteJob(job *Job, result Run) {
	if count := len(job.tables); count > 0 {
		s.tables, s.fullCount = slices.Clone(s.tables[count:]), s.fullCount-count
		s.memoryBytes, s.flushCount = s.memoryBytes-int(job.CountBytes()), s.flushCount+1
	}
	s.runs = append(slices.DeleteFunc(slices.Clone(s.runs), func(run Run) bool { return HasID(job.runs, run.ID) }), result)
}

// HasID reports whether one of runs has id.
func HasID(runs []Run, id uint64) bool {
	return slices.ContainsFunc(runs, func(run Run) bool { return run.ID == id })
}

// CopyRuns makes all runs those of destination.
func (s *Store) CopyRuns(ctx context.Context, destination Destination) (err error) {
	runs := slices.Clone(s.runs)
	for index := range runs {
		if runs[index], err = CopyRun(ctx, runs[index], destination); err != nil {
			return err
		}
	}
	s.runs = runs
	return nil
}

// MoveTo is CopyRuns, and then executes the due flushes and merges of small runs.
func (s *Store) MoveTo(ctx context.Context, destination Destination) error {
	if err := s.CopyRuns(ctx, destination); err != nil {
		return err
	}
	for {
		job := cmp.Or(s.PlanFlush(), s.PlanMerge(SmallRuns))
		if job == nil {
			return nil
		}
		result, err := job.Execute(ctx, destination)
		if err != nil {
			return err
		}
		s.CompleteJob(job, result)
	}
}

// Encode writes:
//
//	run count uvarint | Run... | table count uvarint | full table count uvarint | Table...
func (s *Store) Encode(encoder *wire.Encoder) {
	encoder.PutUvarint(uint64(len(s.runs)))
	for _, run := range s.runs {
		run.Encode(encoder)
	}
	encoder.Buffer = slices.Grow(encoder.Buffer, s.memoryBytes+PageBytes)
	encoder.PutUvarint(uint64(len(s.tables)))
	encoder.PutUvarint(uint64(s.fullCount))
	for _, table := range s.tables {
		table.Encode(encoder)
	}
}

// DecodeStore reads what Store.Encode wrote.
func DecodeStore(decoder *wire.Decoder) (s Store) {
	for count := decoder.ReadCount(); len(s.runs) < count && decoder.Err() == nil; {
		s.runs = append(s.runs, DecodeRun(decoder))
	}
	tableCount, fullCount := decoder.ReadCount(), decoder.ReadCount()
	if tableCount != fullCount && tableCount != fullCount+1 {
		decoder.Failf("%d of %d tables of key versions are full, expected all but at most 1", fullCount, tableCount)
	}
	for len(s.tables) < tableCount && decoder.Err() == nil {
		table := DecodeTable(decoder)
		s.tables, s.memoryBytes = append(s.tables, table), s.memoryBytes+table.byteCount
	}
	s.fullCount = min(fullCount, len(s.tables))
	return s
}
