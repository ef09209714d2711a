package dedup

import (
	"errors"
	"fmt"
	"path/filepath"
	"sort"
	"strings"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

const testDirectory = "/data/index"

// failureReporter is the part of testing.TB that rapid.T has too.
type failureReporter interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

func requireNoError(t failureReporter, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("unexpected error: %v", err)
	}
}

// newWeakHash returns a HashFunction with 2^bitCount values, one of them the maximum.
func newWeakHash(bitCount int) HashFunction {
	return func(key Key, requestID []byte) uint64 { return SipHash(key, requestID) | ^uint64(0)>>bitCount }
}

// testLog is a committed log with a map of its request IDs, which is the model of the index.
type testLog struct {
	idPrefix      string
	maxEventCount int
	batches       []event.Batch
	logPosition   event.LogPosition
	originals     map[string]Original
}

func newTestLog(idPrefix string) *testLog {
	return &testLog{idPrefix: idPrefix, maxEventCount: 3, originals: make(map[string]Original)}
}

func (l *testLog) formatID(number int) string { return fmt.Sprintf("%s-%d", l.idPrefix, number) }

// formatAbsentID returns an ID that is below the bounds of a run with IDs of three digits.
func (l *testLog) formatAbsentID(number int) string {
	return fmt.Sprintf("%s-0%c%c", l.idPrefix, '`'+number/32, '`'+number%32)
}

func (l *testLog) appendBatches(batchCount, appendsPerBatch int) {
	for range batchCount {
		requestIDs := make([]string, appendsPerBatch)
		for i := range requestIDs {
			requestIDs[i] = l.formatID(len(l.originals) + i)
		}
		l.appendBatch(requestIDs)
	}
}

func (l *testLog) appendBatch(requestIDs []string) {
	appends, offset := make([]event.Append, len(requestIDs)), l.logPosition.EndOffset
	for i, requestID := range requestIDs {
		number := len(l.originals)
		appends[i] = event.Append{RequestID: requestID, EventCount: 1 + number%l.maxEventCount, Payload: fmt.Append(nil, number)}
		l.originals[requestID] = Original{Offset: offset, EventCount: appends[i].EventCount, ContentDigest: ComputeDigest(appends[i].Payload)}
		offset += event.Offset(appends[i].EventCount)
	}
	batch := event.BuildBatch(l.logPosition, 1, 0, 0, appends)
	l.batches, l.logPosition = append(l.batches, batch), batch.LogPosition()
}

func (l *testLog) readBatch(offset event.Offset) (event.Batch, error) {
	position := sort.Search(len(l.batches), func(i int) bool { return l.batches[i].EndOffset() > offset })
	if position == len(l.batches) {
		return nil, fmt.Errorf("offset %d is beyond the log", offset)
	}
	return l.batches[position], nil
}

// fixture drives an Index synchronously.
type fixture struct {
	t      failureReporter
	disk   *vfs.Memory
	config Config
	log    *testLog
	index  *Index
	// rebuildCount counts the errors from Maintain that wrap ErrDamaged.
	rebuildCount int
}

func newFixture(t failureReporter, config Config) *fixture {
	created := &fixture{t: t, disk: vfs.NewMemory(), config: config, log: newTestLog("id")}
	if config.Hash == nil {
		created.config.Hash = SipHash
	}
	created.reopenIndex()
	return created
}

func (f *fixture) reopenIndex() {
	if f.index != nil {
		f.index.Close()
	}
	f.config.FS, f.config.Directory = f.disk, testDirectory
	f.config.Key[0]++
	var err error
	f.index, err = Open(f.config)
	requireNoError(f.t, err)
}

// openImage returns a fixture with the same log on another disk.
func (f *fixture) openImage(t failureReporter, image *vfs.Memory) *fixture {
	opened := &fixture{t: t, disk: image, config: f.config, log: f.log}
	opened.reopenIndex()
	return opened
}

func (f *fixture) runMaintenanceStep() (backlog int, err error) {
	if backlog, err = f.index.Maintain(); errors.Is(err, ErrDamaged) {
		f.rebuildCount++
		return backlog, nil
	}
	return backlog, err
}

func (f *fixture) finishMaintenance() {
	for backlog := 1; backlog > 0; {
		var err error
		backlog, err = f.runMaintenanceStep()
		requireNoError(f.t, err)
	}
}

// insertBatches reports whether it reached the end of the log without maintenance.
func (f *fixture) insertBatches() bool {
	for f.index.GetNextIndex() <= f.log.logPosition.Index {
		if f.index.Insert(f.log.batches[f.index.GetNextIndex()-1]) != nil {
			return false
		}
	}
	return true
}

func (f *fixture) indexWholeLog() {
	for f.finishMaintenance(); !f.insertBatches() || f.index.IsMaintenanceDue(); {
		f.finishMaintenance()
	}
}

// verifyID fails on any false statement about requestID, whatever part of the log is indexed.
func (f *fixture) verifyID(requestID string) Result {
	f.t.Helper()
	probedOffset := f.index.Probe(requestID)
	result, err := f.index.Lookup(requestID, f.log.readBatch)
	requireNoError(f.t, err)
	expected, exists := f.log.originals[requestID]
	if result.IsFound && (!exists || result.Original != expected) || exists && max(probedOffset, result.AbsentBefore) > expected.Offset {
		f.t.Fatalf("%s: Probe = %d and Lookup = %+v, expected %+v (exists: %t)", requestID, probedOffset, result, expected, exists)
	}
	if indexedOffset := f.index.GetIndexedOffset(); !result.IsFound && result.AbsentBefore != indexedOffset {
		f.t.Fatalf("%s: AbsentBefore = %d, expected the indexed offset %d", requestID, result.AbsentBefore, indexedOffset)
	}
	return result
}

func (f *fixture) verifyAllIDs() {
	f.t.Helper()
	for requestID := range f.log.originals {
		f.verifyID(requestID)
	}
	for number := range 20 {
		f.verifyID(f.log.formatAbsentID(number))
	}
}

// requireCompleteIndex indexes the log, and expects every request ID to be found.
func (f *fixture) requireCompleteIndex(expectedRebuildCount int) {
	f.t.Helper()
	f.indexWholeLog()
	f.verifyAllIDs()
	if indexedOffset := f.index.GetIndexedOffset(); indexedOffset != f.log.logPosition.EndOffset || f.rebuildCount != expectedRebuildCount {
		f.t.Fatalf("indexed offset %d after %d rebuilds, expected %d after %d", indexedOffset, f.rebuildCount, f.log.logPosition.EndOffset, expectedRebuildCount)
	}
}

func (f *fixture) listPaths() (paths []string) {
	names, err := f.disk.List(testDirectory)
	requireNoError(f.t, err)
	for _, name := range names {
		paths = append(paths, filepath.Join(testDirectory, name))
	}
	return paths
}

func isRunPath(path string) bool { return strings.HasSuffix(path, runSuffix) }

func (f *fixture) getMemoryBytes() int64 {
	_, byteCount := f.index.getActiveTable()
	for _, current := range f.index.runs {
		byteCount += int64(len(current.filter.resident)) * wordBytes
	}
	return byteCount
}
