package dedup

import (
	"github.com/zeebo/xxh3"

	"github.com/quorlog/quorlog/internal/base/event"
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
	// The offsets of all entries are in [startOffset, endOffset).
	startOffset, endOffset event.Offset
	// shards has an element for each run to write, and outputs holds the finished ones.
	shards  []shard
	outputs []*run
	// firstRunNumber is the first of one consecutive number for each shard.
	firstRunNumber uint64

	cursors cursorSet
	// writer is nil between runs.
	writer *runWriter
}

// startJob takes either a sealed table or inputs.
func (x *Index) startJob(sealed *table, inputs []*run) error {
	started := &job{table: sealed, inputs: inputs, firstRunNumber: x.maintenance.lastRunNumber + 1}
	identity, bounds, source := wire.Encoder{Buffer: manifest{key: x.key}.encode()}, boundSet{}, allHashes
	if sealed != nil {
		started.entryCount, bounds = sealed.entryCount, sealed.bounds
		started.startOffset, started.endOffset = sealed.startOffset, sealed.logPosition.EndOffset
		sealed.logPosition.Encode(&identity)
	} else {
		started.startOffset = inputs[0].startOffset
	}
	for _, input := range inputs {
		started.startOffset, started.endOffset = min(started.startOffset, input.startOffset), max(started.endOffset, input.endOffset)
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
	descriptor.startOffset, descriptor.endOffset = j.startOffset, j.endOffset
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
		next, exists, err := j.cursors.takeSmallest()
		if !exists {
			return err == nil, err
		}
		j.writer.addEntry(next)
	}
	return false, j.writer.getError()
}
