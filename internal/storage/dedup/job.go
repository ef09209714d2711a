package dedup

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/quorlog/quorlog/internal/base/wire"
)

// job writes one run in steps, from a sealed table (a flush) or from other runs (a merge).
// A job that splits its sources writes one run after another.
type job struct {
	table  *table
	inputs []*run
	// entryCount is that of all sources, and identity describes their contents.
	entryCount int
	identity   []byte
	bounds     boundList
	// shards has an element for each run to write, and outputs holds the finished ones.
	shards  []shard
	outputs []*run
	// firstRunNumber is the first of one consecutive number for each shard.
	firstRunNumber uint64

	cursors []cursor
	// writer is nil between runs.
	writer *runWriter
}

type cursor struct {
	source         entrySource
	buffer, unread []entry
}

// startJob takes either a sealed table or inputs.
func (x *Index) startJob(sealed *table, inputs []*run) error {
	started := &job{table: sealed, inputs: inputs, firstRunNumber: x.maintenance.lastRunNumber + 1}
	identity, bounds, source := wire.Encoder{Buffer: manifest{key: x.key}.encode()}, boundSet{}, allHashes
	if sealed != nil {
		started.entryCount, bounds = sealed.entryCount, sealed.bounds
		sealed.logPosition.Encode(&identity)
	}
	for _, input := range inputs {
		started.entryCount, source = started.entryCount+input.entryCount, input.shard
		identity.PutUint64(input.salt)
		inputBounds := input.bounds
		if inputBounds == nil {
			var err error
			if inputBounds, err = input.readBounds(); err != nil {
				return err
			}
		}
		for _, current := range inputBounds {
			bounds.addBound(current)
		}
	}
	started.identity, started.bounds, started.shards = identity.Buffer, bounds.listBounds(), x.listOutputShards(source, started.entryCount)
	x.maintenance.lastRunNumber += uint64(len(started.shards))
	x.maintenance.jobs = append(x.maintenance.jobs, started)
	return started.startRun(x.directory, 0)
}

// startRun starts the run of j.shards[index].
func (j *job) startRun(files directory, index int) (err error) {
	descriptor := runDescriptor{number: j.firstRunNumber + uint64(index), shard: j.shards[index], entryCount: divideRoundingUp(j.entryCount, len(j.shards))}
	descriptor.salt = xxh3.Hash(append(manifest{runs: []runDescriptor{descriptor}}.encode(), j.identity...))
	part := allHashes
	if len(j.shards) > 1 {
		part = descriptor.shard
	}
	if j.table != nil {
		j.cursors = append(j.cursors, cursor{source: part.selectEntries(&tableSource{table: j.table, position: scaleHash(part.getFirstHash(), j.table.slotCount)})})
	}
	for _, input := range j.inputs {
		j.cursors = append(j.cursors, cursor{source: part.selectEntries(newRunSource(input, part.getFirstHash()))})
	}
	j.writer, err = files.createRun(descriptor, j.bounds)
	return err
}

// runStep does one step, and reports whether all outputs are durable.
func (j *job) runStep(files directory) (isComplete bool, err error) {
	if isWritten, err := j.writeStep(); !isWritten {
		return false, err
	}
	output, err := j.writer.finish()
	if err != nil {
		return false, err
	}
	if j.outputs, j.writer = append(j.outputs, output), nil; len(j.outputs) == len(j.shards) {
		return true, nil
	}
	return false, j.startRun(files, len(j.outputs))
}

func (j *job) listRunNames() (names []string) {
	for i := range j.shards {
		names = append(names, formatRunName(j.firstRunNumber+uint64(i)))
	}
	return names
}

// abortJobs frees the disk space of unfinished runs. The next cleanup repeats a failed removal.
func (x *Index) abortJobs() {
	for _, aborted := range x.maintenance.jobs {
		if aborted.writer != nil {
			_ = aborted.writer.file.Close()
		}
		for _, output := range aborted.outputs {
			output.retire()
		}
		for _, name := range aborted.listRunNames() {
			_ = x.directory.fs.Remove(x.directory.getPath(name))
		}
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
