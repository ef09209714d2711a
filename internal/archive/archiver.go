package archive

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/quorlog/quorlog/internal/base/background"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
	"github.com/quorlog/quorlog/internal/storage/objectstore"
)

// Voter is what an Archiver needs of the voter that runs it.
type Voter interface {
	// GetClusterID returns zero until the cluster has formed.
	GetClusterID() event.ClusterID
	// GetLeadership has this voter's commit position.
	GetLeadership() service.Leadership
	GetFeatureLevel() wire.FeatureLevel
	// ListVoters returns the voters' current names and addresses.
	ListVoters() []service.Endpoint
	// ReadBatches returns committed batches only, from the one with index from.
	ReadBatches(ctx context.Context, from event.Index, maxBytes int) ([]event.Batch, error)
	ReadBatchAt(ctx context.Context, offset event.Offset) (event.Batch, error)
	// ListState reads this voter's copy of the replicated state, and WriteState goes to the leader.
	ListState(prefix string) []service.StateEntry
	WriteState(ctx context.Context, write service.StateWrite) (event.Index, error)
	// RequestStateCheckpoint makes the next start begin with the current state. It does not wait for the write.
	RequestStateCheckpoint()

	// GetBase describes the log before the first batch on the disk.
	GetBase() event.LogPosition
	// FindStoredPosition describes the log on the disk through index, which may be uncommitted.
	FindStoredPosition(index event.Index) (_ event.LogPosition, isStored bool)
	GetFreeBytes() int64
	// SelectPrefix returns the last batch that the disk can do without, which is at most
	// archivedIndex. It ends a segment.
	SelectPrefix(archivedIndex event.Index) event.Index
	// FindMissingPrefix returns the end of the first segments of which no batch is intact, or 0.
	FindMissingPrefix() event.Index
	RemovePrefix(through event.Index) error
}

// Config holds the arguments of NewArchiver.
type Config struct {
	Options
	Store objectstore.Store
	Voter Voter
	Name  string
	// IsAccepted, unless nil, reports whether this voter may write to Store.
	IsAccepted func() bool
	// IsStateBehind, unless nil, reports whether this voter is rebuilding its replicated state.
	IsStateBehind func() bool
	// GetLogStart, unless nil, returns the last trimmed batch, which is in this voter's committed log.
	GetLogStart func() event.LogPosition
	// ReadAheadBytes bounds what is read ahead for all replays. Zero selects the default.
	ReadAheadBytes int64
	// Scheduler, unless nil, paces uploads and checks.
	Scheduler *background.Scheduler
	Logger    *slog.Logger
}

// Archiver is one voter's part in archiving. All voters verify the archive and remove their own
// old segments, and normally one uploads.
type Archiver struct {
	config Config
	voter  Voter
	// reader serves uploads and checks, which wait for a slow store. clientReader serves requests, which have a deadline.
	reader, clientReader *Reader
	readAhead            *readAhead
	// derivedReader has its own slots, so that lookups by key delay no read of the log.
	derivedReader *rangeReader
	// listedCatalog serves reads while the record in the replicated state ends before the first stored batch.
	listedCatalog atomic.Pointer[Catalog]
	isRegistered  atomic.Bool
	manifest      atomic.Pointer[confirmedManifest]
	otherLeaders  leaderWatch
	successors    *SuccessorTracker
	repairer      *repairer
	// isSuccessionAnnounced means that this process has told the parent that it is superseded.
	isSuccessionAnnounced atomic.Bool

	uploadFailure, checkFailure, readFailure, scrubFailure, manifestFailure, deletionFailure failureTracker
	lastConfirmation                                                                         atomic.Pointer[confirmation]
	historyConflict                                                                          atomic.Pointer[historyConflict]
	uploadThrottle                                                                           uploadThrottle
	// damagedRead, unless nil, is the latest read that found damage.
	damagedRead atomic.Pointer[feedplan.Query]
	// oldestPending is the log position of the first batch with events that were not archived at the last measurement, or zero.
	oldestPending atomic.Pointer[event.LogPosition]
	// startIndex is the first commit that runUploads has seen with a quorum, or 0.
	startIndex event.Index
	freeBytes  atomic.Int64
}

// NewArchiver returns an Archiver. It does not use config.Voter yet.
func NewArchiver(config Config) *Archiver {
	config.Store = guardedStore{Store: config.Store, checkAcceptance: config.checkAcceptance}
	a := &Archiver{
		config: config, voter: config.Voter, reader: NewReader(config.Store, stallTimeout),
		clientReader: NewReader(config.Store, readTimeout), derivedReader: newRangeReader(config.Store, readTimeout),
	}
	a.readAhead = newReadAhead(a.clientReader, cmp.Or(config.ReadAheadBytes, defaultReadAheadBytes))
	a.successors = NewSuccessorTracker(config.Store, config.Voter, config.Logger)
	a.repairer = &repairer{voter: config.Voter, reader: a.reader, newWriter: a.newWriter, logger: config.Logger}
	a.oldestPending.Store(&event.LogPosition{})
	return a
}

// Run works until ctx ends, or until a write to the voter's own disk fails.
func (a *Archiver) Run(ctx context.Context) error {
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	group.Go(func() { a.runUploads(ctx) })
	group.Go(func() { a.runManifestUpdates(ctx) })
	group.Go(func() { a.successors.runSearch(ctx, a.config.getManifestInterval()) })
	group.Go(func() { a.successors.RunRecording(ctx) })
	group.Go(func() { a.runDeletions(ctx) })
	group.Go(func() { newScrubber(a).run(ctx) })
	group.Go(func() {
		for isRunning := true; isRunning; isRunning = notify.Sleep(ctx, measurementInterval) {
			a.measureProgress(ctx, a.getRecord())
		}
	})
	return a.runSegmentRemoval(ctx)
}

// GetSuccessors returns the tracker that Run keeps current.
func (a *Archiver) GetSuccessors() *SuccessorTracker { return a.successors }

// ReadArchive returns a non-empty prefix of what query selects.
func (a *Archiver) ReadArchive(ctx context.Context, query feedplan.Query) ([]event.Batch, error) {
	batches, err := a.readAhead.readBatches(ctx, a.getReadCatalog(), query, a.voter.GetBase().Index)
	if errors.Is(err, ErrDamaged) && !a.isExpired(query.Start) {
		a.damagedRead.Store(&query)
	}
	return batches, err
}

func (a *Archiver) getReadCatalog() Catalog {
	recorded := a.getRecord().Catalog
	if listed := a.listedCatalog.Load(); listed != nil && recorded.GetLast().End.Index < min(a.voter.GetBase().Index, listed.GetLast().End.Index) {
		return *listed
	}
	return recorded
}

// readRecord gives an archive without objects the start of the log, because the voters may have removed the batches before it.
func (a *Archiver) readRecord() (Record, error) {
	record, err := DecodeRecord(a.voter.ListState(StateKey))
	if err == nil && record.version == 0 && a.config.GetLogStart != nil && a.voter.GetBase().Index > 0 {
		record.Catalog = NewEmptyCatalog(a.config.GetLogStart())
	}
	return record, err
}

// getRecord returns the zero Record if the state's is unreadable. Nothing is removed or uploaded
// then, and GetStatus has the error.
func (a *Archiver) getRecord() Record {
	record, _ := a.readRecord()
	return record
}

func (a *Archiver) newWriter(clusterID event.ClusterID) Writer {
	return Writer{Reader: a.reader, ClusterID: clusterID, VoterNames: a.listVoterNames(), pacing: pacing{a.config.Scheduler, background.ClassArchiveUpload}}
}

// listVoterNames returns the current names, which `quorlog voters assign` can change, in an order on which all voters agree.
func (a *Archiver) listVoterNames() (names []string) {
	for _, voter := range a.voter.ListVoters() {
		names = append(names, voter.Name)
	}
	return names
}

// FindObjectEnd returns the last batch of the object that has the event at offset. It needs only the later objects.
func (a *Archiver) FindObjectEnd(ctx context.Context, offset event.Offset) (event.LogPosition, error) {
	found, err := a.reader.findObject(ctx, a.getReadCatalog(), feedplan.AtOffset(offset))
	if err != nil {
		return event.LogPosition{}, err
	}
	return found.last.End, nil
}
