// Package feed gives every member a view of the committed log, and moves committed batches
// between members: new ones down a tree of subscriptions, and cold ones in paced fetches.
// Package feedplan makes its decisions.
package feed

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/quorlog/quorlog/internal/base/background"
	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/transport"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
)

// Config configures a Log.
type Config struct {
	Role service.Role
	// Store is nil on gateways.
	Store Store
	// Committed is the log position through which a voter's Store is known to be committed.
	Committed event.LogPosition
	// TailBytes bounds the newest batches that are kept in memory.
	TailBytes int64
	// ColdBatchBytes bounds each use of cold batches in memory. Zero selects the most that the role uses.
	ColdBatchBytes int
	// Dialer's Identity names this member. Sources must have its cluster ID.
	Dialer    transport.Dialer
	Confirmer service.CommitConfirmer
	// GetStart, unless nil, returns the last trimmed batch. It covers what the leader knew at the latest result of Confirmer.
	GetStart func() event.LogPosition
	// GetLeadership, GetLeaderHash and ListEndpoints are called with no lock of the Log held.
	GetLeadership func() service.Leadership
	GetLeaderHash func() uint64
	ListEndpoints func(service.Role) []service.Endpoint
	// Placement may be nil. It is called with no lock of the Log held.
	Placement Placement
	// Scheduler receives the latency of each commit, and tells when fetches must yield.
	Scheduler *background.Scheduler
	Logger    *slog.Logger
}

// Placement is what gossip knows beyond the members' addresses.
type Placement interface {
	GetZone(name string) string
	GroupEndpointsByZone(role service.Role) map[string][]service.Endpoint
	ListDrainingNames() []string
}

// Log is a member's view of the committed log: the tail in memory, then the Store, then other
// members. It implements service.Reader and is safe for concurrent use.
type Log struct {
	config      Config
	storedIndex atomic.Uint64
	store       *storeReader
	fetcher     *fetcher
	fetchServer fetchServer
	pages       pageReader
	exclusions  sourceExclusions
	// readAheadBudget is only ever tried, so a slow reader that holds a part of it blocks nobody.
	readAheadBudget *semaphore.Weighted
	sharedFetcher   sharedFetcher
	catchUpProgress atomic.Pointer[service.CatchUpProgress]

	// proposedTrim is the latest trim record that has arrived, or nil.
	proposedTrim atomic.Pointer[proposedTrim]
	// childCount counts the feeds that this member sends, without watches.
	childCount atomic.Int32

	// confirmSignal wakes Run, and selectSignal wakes followParents.
	confirmSignal, selectSignal notify.Signal

	// mutex guards the fields below. It is never held during I/O.
	mutex sync.Mutex
	view  *feedplan.View
	// changed, unless nil, is closed when the view next changes.
	changed chan struct{}
	// confirmTime is when the leader last answered a confirmation, and confirmStartTime when that one began.
	confirmTime, confirmStartTime clock.Instant
	// refreshFailureTime is when the confirmation before a gateway's follower read last failed.
	refreshFailureTime clock.Instant
	// isSubscribed is true while followParents runs.
	isSubscribed bool
	// waiterCount counts the readers that wait for new batches; the last one left at waiterExitTime.
	waiterCount    int
	waiterExitTime clock.Instant
}

// New returns a Log. Readers that wait for new events need Run.
func New(config Config) *Log {
	budgetBytes := coldBatchBytes
	if config.Role == service.RoleGateway {
		budgetBytes = gatewayColdBatchBytes
	}
	budgetBytes = cmp.Or(config.ColdBatchBytes, budgetBytes)
	l := &Log{
		config:          config,
		store:           newStoreReader(config.Store, config.Logger),
		exclusions:      sourceExclusions{logger: config.Logger},
		readAheadBudget: semaphore.NewWeighted(int64(budgetBytes)),
		confirmSignal:   notify.NewSignal(),
		selectSignal:    notify.NewSignal(),
		view:            feedplan.NewView(config.Committed, config.TailBytes),
	}
	l.fetcher = &fetcher{log: l, pool: connectionPool{dialer: config.Dialer}, gate: newGate(budgetBytes), hedger: feedplan.NewHedger()}
	l.fetcher.affinity = newArchiveAffinity()
	l.fetchServer = fetchServer{log: l, gate: newGate(budgetBytes)}
	l.pages.log, l.pages.slots = l, semaphore.NewWeighted(int64(budgetBytes/feedplan.ChunkBytes))
	l.pages.prefetcher = prefetcher{budget: l.readAheadBudget, readSpan: l.pages.readSpan, pages: make(map[offsetSpan]*prefetchedPage)}
	l.sharedFetcher = sharedFetcher{fetchBatches: l.fetchUnshared, maxBytes: budgetBytes}
	l.SetStoredIndex(config.Committed.Index)
	return l
}

// Publish adds a voter's newly committed batches, which must continue the log. It never blocks.
func (l *Log) Publish(batches []event.Batch) {
	if err := l.appendBatches(batches); err != nil {
		panic(fmt.Sprintf("feed: published batches do not continue the committed log: %v", err))
	}
}

// SetStoredIndex states that what the Store holds through index is committed. Nothing above
// index is read from it.
func (l *Log) SetStoredIndex(index event.Index) { l.storedIndex.Store(uint64(index)) }

// LogPosition returns the end of the committed log as this member has it. It never moves backward.
func (l *Log) LogPosition() event.LogPosition {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.view.LogPosition()
}

// IsCold reports whether offset precedes the batches in memory.
func (l *Log) IsCold(offset event.Offset) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return offset < l.view.Base().EndOffset
}

// CountChildren returns the number of feeds that this member sends.
func (l *Log) CountChildren() int { return int(l.childCount.Load()) }

// IsReady reports whether the member has reached a log position that the leader confirmed to this process.
func (l *Log) IsReady() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.view.IsReady()
}

// CheckProgress returns an error while no source supplies the batches that the leader has confirmed.
func (l *Log) CheckProgress() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.view.IsStalled(clock.Now()) {
		return nil
	}
	return fmt.Errorf("the feed has been stalled for over %s at offset %d, and the leader's log ends at %d; check that this member can resolve and reach the addresses that `quorlog members` lists",
		feedplan.StallTimeout, l.view.LogPosition().EndOffset, l.view.GetConfirmedLogPosition().EndOffset)
}

// CheckDivergence returns an error once the member's batches have contradicted the leader's
// checksum. The Log then serves nothing.
func (l *Log) CheckDivergence() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err := l.view.CheckDivergence(); err != nil {
		return problem.Errorf(problem.Lagging, "this member's log differs from the leader's (%v); use another member, and restart this one, a voter with its original or an empty data directory", err)
	}
	return nil
}

func (l *Log) appendBatches(batches []event.Batch) (err error) {
	l.observeTrimRecords(batches)
	l.fetchServer.gate.observeCommit(feedplan.CountBytes(batches))
	isFetchTrafficNegligible := l.fetchServer.gate.isTrafficNegligible() && l.fetcher.gate.isTrafficNegligible()
	l.updateView(func(now clock.Instant) {
		if err = l.view.Append(now, batches); err != nil {
			return
		}
		for _, batch := range batches {
			l.config.Scheduler.ObserveCommit(now, background.Commit{
				Latency: l.view.MeasureCommitLatency(batch), HasEvents: batch.EventCount() > 0, IsFetchTrafficNegligible: isFetchTrafficNegligible,
			})
		}
	})
	return err
}

// updateView calls update under the mutex, and wakes the waiters if it changed what they see.
func (l *Log) updateView(update func(now clock.Instant)) {
	now := clock.Now()
	var changed chan struct{}
	l.mutex.Lock()
	previousIndex, hadDiverged := l.view.LogPosition().Index, l.view.CheckDivergence() != nil
	update(now)
	isNewDivergence := !hadDiverged && l.view.CheckDivergence() != nil
	if isNewDivergence || l.view.LogPosition().Index != previousIndex {
		changed, l.changed = l.changed, nil
	}
	l.mutex.Unlock()
	if changed != nil {
		close(changed)
	}
	if isNewDivergence {
		l.config.Logger.Error("reads are disabled", "error", l.CheckDivergence())
	}
}

// watchViewLocked returns a channel that is closed at the next change. The caller holds the mutex.
func (l *Log) watchViewLocked() <-chan struct{} {
	if l.changed == nil {
		l.changed = make(chan struct{})
	}
	return l.changed
}

// memoryResult is one atomic read of the tail. With neither batches nor changed, the query
// starts at or before base.
type memoryResult struct {
	batches           []event.Batch
	base, logPosition event.LogPosition
	// changed is set if the query starts after log position.
	changed <-chan struct{}
}

func (l *Log) readMemory(query feedplan.Query) (memoryResult, error) {
	l.mutex.Lock()
	result := memoryResult{batches: l.view.ReadMemory(query), base: l.view.Base(), logPosition: l.view.LogPosition()}
	if !query.Start.IsReachedBy(result.logPosition) {
		result.changed = l.watchViewLocked()
	}
	hasDiverged := l.view.CheckDivergence() != nil
	l.mutex.Unlock()
	if hasDiverged {
		return memoryResult{}, l.CheckDivergence()
	}
	return result, nil
}

// awaitMemory is readMemory that first waits until the log reaches the query's start.
func (l *Log) awaitMemory(ctx context.Context, query feedplan.Query) (memoryResult, error) {
	for {
		result, err := l.readMemory(query)
		if result.changed == nil {
			return result, err
		}
		if !notify.Wait(ctx, result.changed) {
			return result, ctx.Err()
		}
	}
}

func (l *Log) checkLogPosition(logPosition event.LogPosition) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.view.CheckLogPosition(logPosition)
}

func (l *Log) isCommitSlow(priority feedplan.Priority) bool {
	if priority == feedplan.PriorityReplay {
		return l.config.Scheduler.IsCommitSlow(background.ToleranceLow)
	}
	return l.config.Scheduler.IsCommitSlow(background.ToleranceHigh)
}

// getTopology omits the members that hold another history.
func (l *Log) getTopology() feedplan.Topology {
	topology := feedplan.Topology{
		Name:      l.config.Dialer.Identity.Name,
		Role:      l.config.Role,
		Leader:    l.config.GetLeadership().Leader,
		Voters:    l.config.ListEndpoints(service.RoleVoter),
		Followers: l.config.ListEndpoints(service.RoleFollower),
	}
	if placement := l.config.Placement; placement != nil {
		if topology.DrainingNames, topology.Zone = placement.ListDrainingNames(), placement.GetZone(topology.Name); topology.Zone != "" {
			topology.ZoneVoters = placement.GroupEndpointsByZone(service.RoleVoter)[topology.Zone]
			topology.ZoneFollowers = placement.GroupEndpointsByZone(service.RoleFollower)[topology.Zone]
		}
	}
	topology.Voters, topology.Followers = l.exclusions.removeExcluded(topology.Voters), l.exclusions.removeExcluded(topology.Followers)
	return topology
}
