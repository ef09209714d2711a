// Package sequencing runs a voter's exactly-once path. On every voter it keeps the request ID index
// current. On the leader it drives node.Sequencing:
//
//	PrepareBlock (probes the index) -> inbox -> sequencing goroutine -> encoding goroutines -> Propose
//	ApplyControl                   -> inbox -> sequencing goroutine -> delivery goroutines -> receivers
//
// Lookups that need the disk or the log leave that path for a pool of workers.
package sequencing

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"log/slog"
	"runtime"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/quorlog/quorlog/internal/base/background"
	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/server/voter/node"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/storage/dedup"
	"github.com/quorlog/quorlog/internal/storage/vfs"
	"github.com/quorlog/quorlog/internal/write/sequencer"
)

// Log is the committed log.
type Log interface {
	LogPosition() event.LogPosition
	// ReadBatches waits until from is committed, and returns at least that batch.
	ReadBatches(ctx context.Context, from event.Index, maxBytes int) ([]event.Batch, error)
	// ReadForLookup returns the batch that holds the committed event at from, and any number of its
	// successors with events before end. They are valid until release, which is optional.
	ReadForLookup(ctx context.Context, from, end event.Offset) (batches []event.Batch, release func(), err error)
	// IsCold reports, without I/O, whether the event at offset has left memory.
	IsCold(offset event.Offset) bool
}

// State is the part of logstate.Replica that a Pipeline uses.
type State interface {
	GetConditionView() *logstate.ConditionView
	StartVersionLookup(*logstate.VersionLookup)
	CheckLeaderLogPosition(first event.LogPosition)
}

// Config holds the arguments of New.
type Config struct {
	FS             vfs.FS
	IndexDirectory string
	// IndexArchive is dedup.Config.Archive.
	IndexArchive dedup.ObjectReader
	// IndexMemoryBytes bounds the index's memory. Zero selects dedup.DefaultMemoryBytes.
	IndexMemoryBytes int64
	// DigestBytes is as in dedup.Config.
	DigestBytes int64
	// MaxPendingBytes is as in sequencer.Limits. Zero selects the default.
	MaxPendingBytes int
	// HasFewThreads selects fewer and larger batches. Each costs four writes, a sync and the compressor's tables.
	HasFewThreads bool
	Log           Log
	// Scheduler paces the index's maintenance, and the lookups of old appends.
	Scheduler *background.Scheduler
	// Codec compresses the batches that this voter builds.
	Codec event.Codec
	// GetFeatureLevel returns the highest committed level. It must not block.
	GetFeatureLevel func() wire.FeatureLevel
	// FindPartitionCount is as in event.UnencodedBatch. It applies from feature level 4.
	FindPartitionCount func(topic string) int
	// FindKafkaSequenceStart is as in sequencer.Sequencer.
	FindKafkaSequenceStart func(producerName string) (start int64, appliedIndex event.Index)
	// State decides the conditions of appends. If it is nil, none is checked.
	State State
	// GetAppendRefusal, unless nil, may return an error with which a leader refuses every append. It must not block.
	GetAppendRefusal func() error
	// Propose appends a batch to the replicated log. It returns false only if the voter no
	// longer leads the batch's term; the batch then exists nowhere. It may call the Pipeline.
	Propose func(event.Batch) bool
	// ConfirmCommit is as in service.CommitConfirmer. It fails with problem.NotLeader or problem.NoQuorum unless the voter leads.
	ConfirmCommit func(context.Context) (event.LogPosition, error)
	// SelectTimestamp returns the timestamp of a batch that follows one with logTime, or 0 while the time is unknown. It must not block.
	SelectTimestamp func(now clock.Instant, logTime event.Timestamp) event.Timestamp
	// EstimateLatestTime, unless nil, returns event.UnencodedBatch.LatestTime for the last result of SelectTimestamp.
	// It applies from feature level 4, and must not block.
	EstimateLatestTime func(timestamp event.Timestamp) event.Timestamp
	Logger             *slog.Logger
}

func (c Config) getLimits() sequencer.Limits {
	limits := sequencer.GetDefaultLimits()
	if c.MaxPendingBytes > 0 {
		limits.MaxPendingBytes, limits.MaxHeldBytes = c.MaxPendingBytes, min(limits.MaxHeldBytes, c.MaxPendingBytes/4)
	}
	if c.HasFewThreads {
		limits.PipelineDepth = 1
	}
	return limits
}

// Pipeline takes a voter's blocks, and implements service.RequestFinder.
type Pipeline struct {
	config  Config
	index   *dedup.Index
	inbox   *inbox
	indexer *indexer
	lookups *lookupPool
	records controlRecords
	// findSlots keeps FindRequest from occupying all lookup workers.
	findSlots *semaphore.Weighted
	// framedLookupSlots has one unit for each goroutine of resolveFramedRequests.
	framedLookupSlots *semaphore.Weighted
	stopped           chan struct{}
}

// New opens the index. Run closes it.
func New(config Config) (*Pipeline, error) {
	indexConfig := dedup.Config{
		FS: config.FS, Directory: config.IndexDirectory, Hash: dedup.SipHash, MemoryBytes: config.IndexMemoryBytes, DigestBytes: config.DigestBytes,
		Archive: config.IndexArchive, ThreadCount: runtime.GOMAXPROCS(0) / 2,
	}
	if err := binary.Read(rand.Reader, binary.LittleEndian, &indexConfig.Key); err != nil {
		return nil, fmt.Errorf("generate the request ID index's key: %w", err)
	}
	index, err := dedup.Open(indexConfig)
	if err != nil {
		return nil, err
	}
	inbox := newInbox(config.getLimits().MaxPendingBytes)
	indexer := newIndexer(index, config.Log, config.Scheduler, config.Logger)
	return &Pipeline{
		config:            config,
		index:             index,
		inbox:             inbox,
		indexer:           indexer,
		lookups:           newLookupPool(indexer),
		findSlots:         semaphore.NewWeighted(lookupWorkerCount / 4),
		framedLookupSlots: semaphore.NewWeighted(framedLookupSlotCount),
		stopped:           make(chan struct{}),
	}, nil
}

// Run works until ctx ends, and answers every accepted append before it returns. The index is
// derived data, so its failures are logged and retried, and Run returns nil.
func (p *Pipeline) Run(ctx context.Context) error {
	defer p.index.Close()
	var group sync.WaitGroup
	group.Go(func() { p.indexer.followLog(ctx) })
	group.Go(func() { p.indexer.maintainIndex(ctx) })
	group.Go(func() { p.lookups.serveResends(ctx) })
	group.Go(func() { p.lookups.serveResults(ctx) })
	group.Go(func() { p.lookups.serveArchivedSearches(ctx) })
	for _, queue := range []*batchQueue{&p.lookups.recentJobs, &p.lookups.localJobs, &p.lookups.archiveJobs} {
		group.Go(func() { p.lookups.serveBatchJobs(ctx, queue) })
	}
	for workerIndex := range lookupWorkerCount {
		group.Go(func() {
			if workerIndex < startupWorkerCount || !p.index.IsLoadingFilters() || notify.Wait(ctx, p.indexer.firstStepDone) {
				p.lookups.serveJobs(ctx)
			}
		})
	}
	group.Go((&driver{Pipeline: p}).run)
	<-ctx.Done()
	p.inbox.addControl(node.Control{Kind: node.ControlStepDown}, true)
	close(p.stopped)
	group.Wait()
	return p.framedLookupSlots.Acquire(context.WithoutCancel(ctx), framedLookupSlotCount)
}

// ApplyControl takes the controls of node.Consensus in order. The batches through control.LogPosition are
// already published to Log. It never blocks, and calls neither Propose nor a receiver.
func (p *Pipeline) ApplyControl(control node.Control) { p.inbox.addControl(control, false) }

// IsIndexCurrent reports whether this voter could order appends without a long wait for its
// index. A voter for which it is false should not campaign, and a leader should transfer.
func (p *Pipeline) IsIndexCurrent() bool {
	isCurrent := p.isIndexNearLogPosition()
	p.indexer.wasCurrent.CompareAndSwap(false, isCurrent)
	return isCurrent
}

// IsRebuildingIndex reports whether the index has yet to become current after a start, damage or a catch-up. A lag under load does not count.
func (p *Pipeline) IsRebuildingIndex() bool {
	return !p.IsIndexCurrent() && !p.indexer.wasCurrent.Load()
}

// ReportCatchUp states that Log lacks committed batches, so an index near its log position may still be far behind the cluster.
func (p *Pipeline) ReportCatchUp() { p.indexer.wasCurrent.Store(false) }

func (p *Pipeline) isIndexNearLogPosition() bool {
	if p.indexer.isSuspended.Load() {
		return false
	}
	logLogPosition, indexLogPosition := p.config.Log.LogPosition(), p.index.LogPosition()
	if logLogPosition.Index <= indexLogPosition.Index+maxTransientLagBatches && !p.indexer.isInsertBlocked.Load() {
		return true
	}
	return logLogPosition.Index <= indexLogPosition.Index+maxCurrentLagBatches && logLogPosition.EndOffset <= indexLogPosition.EndOffset+maxCurrentLagEvents
}

// GetFirstUnindexedBatch returns dedup.Index.GetNextIndex.
func (p *Pipeline) GetFirstUnindexedBatch() event.Index { return p.index.GetNextIndex() }

// IsLoadingFilters returns dedup.Index.IsLoadingFilters.
func (p *Pipeline) IsLoadingFilters() bool { return p.index.IsLoadingFilters() }

// GetIndexReadCost returns dedup.Index.GetReadCost.
func (p *Pipeline) GetIndexReadCost() dedup.ReadCost { return p.index.GetReadCost() }

// FlushIndex starts to make the whole index durable, and does not wait for that.
func (p *Pipeline) FlushIndex() {
	p.index.SealTable()
	p.indexer.requestMaintenanceIfDue()
}

// FlushIndexBeyond calls FlushIndex if the index has a batch after base. It does nothing while a flush is pending,
// so that repeated calls do not use up the memory tables.
func (p *Pipeline) FlushIndexBeyond(base event.Index) {
	if p.index.LogPosition().Index > base && !p.index.IsMaintenanceDue() {
		p.FlushIndex()
	}
}
