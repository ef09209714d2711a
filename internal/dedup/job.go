package dedup

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/quorlog/quorlog/internal/wire"
)

// stepEntries is the work of one call to Maintain: about one sequential write.
const stepEntries = transferPages * meanPageEntries

// job writes one run in steps, from a sealed table (a flush) or from other runs (a merge).
type job struct {
	table   *table
	inputs  []*run
	cursors []cursor
	writer  *runWriter
}

type cursor struct {
	source         entrySource
	buffer, unread []entry
}

// startJob takes either a sealed table or inputs.
func (x *Index) startJob(sealed *table, inputs []*run) error {
	started := &job{table: sealed, inputs: inputs}
	x.maintenance.lastRunNumber++
	descriptor := runDescriptor{number: x.maintenance.lastRunNumber}
	var identity wire.Encoder
	bounds := boundSet{}
	if sealed != nil {
		started.cursors = append(started.cursors, cursor{source: &tableSource{table: sealed}})
		descriptor.entryCount, bounds = sealed.entryCount, sealed.bounds
		sealed.tip.Encode(&identity)
	}
	for _, input := range inputs {
		started.cursors = append(started.cursors, cursor{source: newRunSource(input)})
		descriptor.entryCount += input.entryCount
		identity.PutUint64(input.salt)
		if err := x.loadBounds(input); err != nil {
			return err
		}
		for _, current := range input.bounds {
			bounds.addBound(current)
		}
	}
	identity.PutRaw(manifest{key: x.key, runs: []runDescriptor{descriptor}}.encode())
	descriptor.salt = xxh3.Hash(identity.Buffer)

	var err error
	if started.writer, err = x.directory.createRun(descriptor, bounds.listBounds()); err != nil {
		return err
	}
	x.maintenance.jobs = append(x.maintenance.jobs, started)
	return nil
}

// abortJobs frees the disk space of unfinished runs. The next cleanup repeats a failed removal.
func (x *Index) abortJobs() {
	for _, aborted := range x.maintenance.jobs {
		_ = aborted.writer.file.Close()
		_ = x.directory.fs.Remove(x.directory.getPath(formatRunName(aborted.writer.descriptor.number)))
	}
	x.maintenance.jobs, x.maintenance.isCleanupDue = nil, true
}

// writeStep writes up to stepEntries entries.
func (j *job) writeStep() (isComplete bool, err error) {
	for range stepEntries {
		smallest, err := j.findSmallestCursor()
		if smallest < 0 {
			return err == nil, err
		}
		selected := &j.cursors[smallest]
		j.writer.addEntry(selected.unread[0])
		selected.unread = selected.unread[1:]
	}
	return false, j.writer.getError()
}

// findSmallestCursor returns the index of the cursor with the lowest next hash. It returns -1
// on an error and when all cursors are exhausted.
func (j *job) findSmallestCursor() (smallest int, err error) {
	smallest, smallestHash := -1, ^uint64(0)
	for i := 0; i < len(j.cursors); {
		current := &j.cursors[i]
		if len(current.unread) == 0 {
			if current.buffer, err = current.source.appendNext(current.buffer[:0]); err != nil {
				return -1, err
			}
			if current.unread = current.buffer; len(current.unread) == 0 {
				j.cursors = slices.Delete(j.cursors, i, i+1)
				continue
			}
		}
		if hash := current.unread[0].hash; hash <= smallestHash {
			smallest, smallestHash = i, hash
		}
		i++
	}
	return smallest, nil
}
