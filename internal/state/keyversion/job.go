package keyversion

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"io"
	"slices"

	"github.com/zeebo/xxh3"
)

// Destination stores runs.
type Destination interface {
	Source
	// HasRun reports whether run needs no WriteRun.
	HasRun(run Run) bool
	// WriteRun durably stores what write produces, unless that fails. It calls write once.
	WriteRun(ctx context.Context, id uint64, write func(io.Writer) error) (location string, _ error)
}

// CopyRun returns run as it is in destination.
func CopyRun(ctx context.Context, run Run, destination Destination) (_ Run, err error) {
	if !destination.HasRun(run) {
		run.Location, err = destination.WriteRun(ctx, run.ID, func(output io.Writer) error { return run.CopyTo(ctx, output) })
	}
	run.Source = destination
	return run, err
}

// Job merges full tables, or runs, into one run. Its inputs are immutable, so it needs no lock.
type Job struct {
	tables []*Table
	runs   []Run
}

// GetID returns the ID of the job's result, which its inputs determine.
func (j *Job) GetID() uint64 {
	hasher := xxh3.New()
	for _, table := range j.tables {
		for _, chunk := range table.chunks {
			_, _ = hasher.Write(chunk) // It never fails.
		}
	}
	for _, run := range j.runs {
		_, _ = hasher.Write(binary.LittleEndian.AppendUint64(nil, run.ID))
	}
	return hasher.Sum64()
}

// CountBytes returns the size of the inputs' records.
func (j *Job) CountBytes() (byteCount int64) {
	for _, table := range j.tables {
		byteCount += int64(table.byteCount)
	}
	for _, run := range j.runs {
		byteCount += run.recordBytes
	}
	return byteCount
}

// Execute returns the run for Store.CompleteJob.
func (j *Job) Execute(ctx context.Context, destination Destination) (_ Run, err error) {
	writer := runWriter{Run: Run{ID: j.GetID(), bucketCount: j.CountBytes()/bucketBytes + 1, Source: destination}}
	writer.Location, err = destination.WriteRun(ctx, writer.ID, func(output io.Writer) error {
		writer.output = output
		return j.mergeInputs(ctx, &writer)
	})
	return writer.Run, err
}

type hashedRecord struct {
	hash   uint64
	record []byte
}

// compareRecords puts the highest version of a key first.
func compareRecords(a, b hashedRecord) int {
	if a.hash != b.hash {
		return cmp.Compare(a.hash, b.hash)
	}
	return cmp.Or(bytes.Compare(getKey(a.record), getKey(b.record)), cmp.Compare(getKeyVersion(b.record).Version, getKeyVersion(a.record).Version))
}

// mergeInput has sorted records, which run continues from byteOffset.
type mergeInput struct {
	records    []hashedRecord
	run        Run
	byteOffset int64
}

func (i *mergeInput) addRecords(records []byte) {
	for record, rest := cutRecord(records); record != nil; record, rest = cutRecord(rest) {
		i.records = append(i.records, hashedRecord{hashKey(getKey(record)), record})
	}
}

// refill leaves records empty only at the end of the input.
func (i *mergeInput) refill(ctx context.Context) error {
	for ; len(i.records) == 0 && i.byteOffset < i.run.CountBytes(); i.byteOffset += TransferBytes {
		chunk, err := i.run.ReadChunk(ctx, i.byteOffset)
		if err != nil {
			return err
		}
		for page := range slices.Chunk(chunk, PageBytes) {
			i.addRecords(getPageRecords(page))
		}
	}
	return nil
}

func (j *Job) mergeInputs(ctx context.Context, writer *runWriter) error {
	inputs := make([]mergeInput, 1, 1+len(j.runs))
	for _, table := range j.tables {
		for _, chunk := range table.chunks {
			inputs[0].addRecords(chunk)
		}
	}
	slices.SortFunc(inputs[0].records, compareRecords)
	for _, run := range j.runs {
		inputs = append(inputs, mergeInput{run: run})
	}
	for previous := []byte(nil); ; {
		var lowest *mergeInput
		for index := range inputs {
			input := &inputs[index]
			if err := input.refill(ctx); err != nil {
				return err
			}
			if len(input.records) > 0 && (lowest == nil || compareRecords(input.records[0], lowest.records[0]) < 0) {
				lowest = input
			}
		}
		if lowest == nil {
			return writer.finish()
		}
		next := lowest.records[0]
		if previous == nil || !bytes.Equal(getKey(previous), getKey(next.record)) {
			if err := writer.addRecord(next); err != nil {
				return err
			}
		}
		previous, lowest.records = next.record, lowest.records[1:]
	}
}
