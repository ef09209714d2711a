package dedup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/wire"
)

var errOutage = errors.New("the archive is down")

type memoryStore struct {
	mutex     sync.Mutex
	objects   map[string][]byte
	readCount int
	// injectFault, unless nil, precedes each call.
	injectFault func() error
}

func (s *memoryStore) ReadRange(_ context.Context, key string, offset, length int64) ([]byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.readCount++; s.injectFault != nil {
		if err := s.injectFault(); err != nil {
			return nil, err
		}
	}
	if int64(len(s.objects[key])) < offset+length {
		return nil, ErrDamagedObject
	}
	return s.objects[key][offset : offset+length], nil
}

func (s *memoryStore) WriteObject(_ context.Context, key string, contents []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.injectFault != nil {
		if err := s.injectFault(); err != nil {
			return err
		}
	}
	if s.objects[key] != nil {
		return fmt.Errorf("%s is written twice", key)
	}
	s.objects[key] = slices.Clone(contents)
	return nil
}

// archiveFixture adds an archive to a fixture. The log's batches through logBase have left the disk, and those through start are trimmed.
type archiveFixture struct {
	*fixture
	store          *memoryStore
	writer         ArchiveWriter
	archived       ArchivedIndex
	logBase, start event.LogPosition
}

func newArchiveFixture(t failureReporter, config Config) *archiveFixture {
	store, directoryCount := &memoryStore{objects: map[string][]byte{}}, 0
	config.Archive = store
	return &archiveFixture{fixture: newFixture(t, config), store: store, archived: NewArchivedIndex(Key{77, 78}), writer: ArchiveWriter{
		Store: store, NewDirectory: func() string { directoryCount++; return fmt.Sprint("run-", directoryCount) },
	}}
}

// extendArchive covers the log through batch index, and does all merges.
func (f *archiveFixture) extendArchive(index event.Index) error {
	extension := f.archived.Trim(f.start).StartExtension(f.config.Hash)
	for _, batch := range f.log.batches[:index] {
		requireNoError(f.t, extension.AddBatch(batch))
	}
	next, err := f.writer.WriteExtension(context.Background(), extension)
	for ; err == nil; next, err = f.writer.WriteMerge(context.Background(), f.archived, f.start) {
		var encoder wire.Encoder
		next.Encode(&encoder)
		if f.archived = DecodeArchivedIndex(wire.NewDecoder(encoder.Buffer)); !f.archived.IsMergeDue(f.start) {
			break
		}
	}
	return err
}

func (f *archiveFixture) archiveWholeLog() {
	requireNoError(f.t, f.extendArchive(f.log.logPosition.Index))
	f.logBase = f.log.logPosition
}

func (f *archiveFixture) announceArchive() {
	f.index.SetStart(f.start)
	f.index.SetArchivedIndex(f.archived, f.logBase)
}

// adoptArchive runs downloads and maintenance until neither has work.
func (f *archiveFixture) adoptArchive() {
	f.announceArchive()
	for isDownloaded := true; isDownloaded || f.index.IsMaintenanceDue(); {
		for backlog := 1; backlog > 0; {
			var err error
			if backlog, err = f.runMaintenanceStep(); !errors.Is(err, errDamagedSummary) {
				requireNoError(f.t, err)
			}
		}
		var err error
		isDownloaded, err = f.index.DownloadSummary(context.Background(), f.store)
		requireNoError(f.t, err)
	}
}

// checkID fails on any false statement about requestID, and returns the error of a lookup that makes none.
func (f *archiveFixture) checkID(requestID string) (Result, error) {
	f.t.Helper()
	expected, exists := f.log.originals[requestID]
	exists = exists && expected.Offset >= f.start.EndOffset
	requestIDs, probedOffsets := make([]string, probeGroupSize+2), make([]event.Offset, probeGroupSize+2)
	requestIDs[probeGroupSize+1] = requestID
	f.index.ProbeAll(len(requestIDs), func(i int) string { return requestIDs[i] }, func(i int, offset event.Offset) { probedOffsets[i] = offset })
	localResult, _ := f.index.Lookup(requestID, f.log.readBatch)
	result, err := f.index.LookupWithArchive(context.Background(), requestID, f.log.readBatch)
	absentBefore := max(f.index.Probe(requestID), probedOffsets[probeGroupSize+1], localResult.AbsentBefore, result.AbsentBefore)
	if result.IsFound && (!exists || result.Original != expected) || localResult.IsFound && localResult != result || exists && absentBefore > expected.Offset {
		f.t.Fatalf("%s: absent before %d and lookup = %+v, expected %+v (exists: %t)", requestID, absentBefore, result, expected, exists)
	}
	return result, err
}

// requireAllIDs indexes the log, and expects a full answer for every request ID.
func (f *archiveFixture) requireAllIDs() {
	f.t.Helper()
	f.adoptArchive()
	f.indexWholeLog()
	for requestID := range f.log.originals {
		result, err := f.checkID(requestID)
		if requireNoError(f.t, err); !result.IsFound && result.AbsentBefore != f.log.logPosition.EndOffset {
			f.t.Fatalf("%s: lookup = %+v, expected an answer for the whole log", requestID, result)
		}
	}
	if f.index.LacksSummaries() {
		f.t.Fatalf("the index lacks summaries after all downloads")
	}
}

// appendRandomIDs adds one batch with IDs that no bound excludes.
func (f *archiveFixture) appendRandomIDs(idCount int) {
	requestIDs := make([]string, idCount)
	for i := range requestIDs {
		requestIDs[i] = formatScatteredID(len(f.log.originals) + i)
	}
	f.log.appendBatch(requestIDs)
}

func formatScatteredID(number int) string {
	return fmt.Sprintf("%016x", uint64(number)*0x9e3779b97f4a7c15)
}
