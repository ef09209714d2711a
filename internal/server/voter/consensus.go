package voter

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorlog/quorlog/internal/api/metrics"
	"github.com/quorlog/quorlog/internal/base/background"
	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/detect/leaderprobe"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/read/feed"
	"github.com/quorlog/quorlog/internal/server/member"
	"github.com/quorlog/quorlog/internal/server/voter/electionlog"
	"github.com/quorlog/quorlog/internal/server/voter/node"
	"github.com/quorlog/quorlog/internal/server/voter/sequencing"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/write/throttle"
	"github.com/quorlog/quorlog/internal/write/uplink"
	"github.com/quorlog/quorlog/internal/write/usage"
)

// consensus is the protocol loop. Whichever goroutine has an input steps the node under the
// mutex, which saves a goroutine hand-off for each message. Nothing blocks under that mutex.
type consensus struct {
	memoryLimitBytes int64

	voterCount int
	self       raft.VoterID
	// assignments has the slots as this voter knows them.
	assignments atomic.Pointer[service.VoterAssignments]

	identity *transport.Identity
	logger   *slog.Logger

	log          *feed.Log
	pipeline     *sequencing.Pipeline
	state        *logstate.Replica
	features     *featureLevel
	mesh         *mesh
	assigner     *assigner
	quotas       throttle.Server
	usage        usage.Meter
	tieredLog    *tieredLog
	creation     *creation
	forker       *forker
	watcher      *leaderprobe.Watcher
	uplinkServer *uplink.Server

	wallClocks *wallClocks

	timeAdvanceLimiter, blockingCursorLimiter reserveLimiter

	writesQueued notify.Signal

	mutex sync.Mutex
	node  *node.Consensus
	// replica is node.Replica.
	replica     *raft.Replica
	writes      []raft.DiskWrite
	waiters     []*waiter
	elections   *electionlog.Recorder
	commitTimer *metrics.CommitTimer
	scheduler   *background.Scheduler
}

// waiter is a goroutine that waits for a condition on the summary.
type waiter struct {
	isSatisfied func(*raft.Summary) bool
	result      chan raft.Summary
}

func newConsensus(host *member.Host, placement slotPlacement, directoryID service.DirectoryID, image raft.DiskImage, isAttested bool) *consensus {
	c := &consensus{
		voterCount: len(placement.initialNames), self: placement.self,
		memoryLimitBytes: host.Config.Memory.LimitBytes, scheduler: host.Scheduler,
		identity: host.Identity, logger: host.Config.Logger, writesQueued: notify.NewSignal(), commitTimer: host.Metrics.NewCommitTimer(),
	}
	limits := raft.DefaultLimits
	limits.BacklogBytes = cmp.Or(host.Config.Memory.BacklogBytes, limits.BacklogBytes)
	c.node = node.NewConsensus(raft.Config{
		Self: c.self, VoterCount: c.voterCount, DirectoryID: directoryID, Address: host.Config.AdvertiseAddress, Limits: limits,
		Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), IsAttested: isAttested, AwaitsCreation: true,
	}, placement.initialNames, clock.Now(), image)
	c.replica, c.node.ReplacesPausedLeader = c.node.Replica, host.Config.ReplacesPausedLeader
	c.adoptClusterID()
	c.mesh, c.assigner = newMesh(host, c, placement), &assigner{consensus: c}
	return c
}

// applyInput gives the node an input and performs its effects.
func (c *consensus) applyInput(input func(now clock.Instant)) {
	var connArray [4 * raft.MaxVoters]*transport.Conn
	c.mutex.Lock()
	now := clock.Now()
	input(now)
	c.adoptClusterID()
	effects := c.node.TakeEffects(now)
	conns := c.mesh.queueMessages(connArray[:0], &effects.Effects)
	conns = c.mesh.queueProbes(conns, effects.Probes)
	if len(effects.Writes) > 0 {
		c.writes = append(c.writes, effects.Writes...)
		c.writesQueued.Notify()
	}
	if len(effects.Committed) > 0 {
		c.features.observeCommitted(effects.Committed)
		c.log.Publish(effects.Committed)
	}
	for _, notice := range effects.Notices {
		c.recordNotice(notice)
	}
	c.applySummary(effects)
	if effects.HasNewLeaderProbeTarget {
		c.watcher.SetTarget(c.getAddressLocked(effects.LeaderProbeTarget))
	}
	c.watcher.UpdateTimer(now)
	if len(effects.Committed) > 0 {
		duration := c.commitTimer.RecordCommit(now, c.node.Summary.Commit)
		c.uplinkServer.ObserveCommitDuration(duration)
		c.scheduler.ObserveLeaderCommit(now, duration)
		c.elections.RecordCommit(now, c.node.Summary.Commit.Term, c.node.Summary.Term)
	}
	// The replica reuses these slices, which would keep the batches of its largest step reachable.
	clear(effects.Messages)
	clear(effects.Writes)
	clear(effects.Committed)
	c.mutex.Unlock()
	for _, conn := range conns {
		conn.Flush()
	}
}

// applySummary tells the other components what changed.
func (c *consensus) applySummary(effects *node.Effects) {
	previous, current := &effects.Previous, &c.node.Summary
	if current.StoredIndex != previous.StoredIndex {
		c.log.SetStoredIndex(current.StoredIndex)
	}
	for _, control := range effects.Controls {
		c.pipeline.ApplyControl(control)
	}
	if current.Phase != previous.Phase {
		c.logger.Info("voter phase changed", "phase", current.Phase, "term", current.Term, "end_offset", current.Commit.EndOffset)
	}
	if current.Leader == c.self && (previous.Leader != c.self || previous.Term != current.Term) {
		c.usage.Restart(clock.Now())
	}
	if current.IsCommitStalled != previous.IsCommitStalled && current.Leader == c.self {
		c.logger.Warn("commit stall changed", "is_stalled", current.IsCommitStalled, "term", current.Term, "end_offset", current.Commit.EndOffset)
	}
	if effects.IsAnnouncementDue {
		c.uplinkServer.Announce()
	}
	c.waiters = slices.DeleteFunc(c.waiters, func(w *waiter) bool {
		isSatisfied := w.isSatisfied(current)
		if isSatisfied {
			w.result <- *current
		}
		return isSatisfied
	})
}

// adoptClusterID is the only source of a voter's cluster ID, and a replica never changes its own.
func (c *consensus) adoptClusterID() {
	if err := c.identity.AdoptClusterID(c.replica.GetClusterID()); err != nil {
		panic(err)
	}
}

// waitUntil returns the first summary that satisfies isSatisfied, which runs under the mutex.
func (c *consensus) waitUntil(ctx context.Context, isSatisfied func(*raft.Summary) bool) (raft.Summary, error) {
	c.mutex.Lock()
	if isSatisfied(&c.node.Summary) {
		defer c.mutex.Unlock()
		return c.node.Summary, ctx.Err()
	}
	added := &waiter{isSatisfied: isSatisfied, result: make(chan raft.Summary, 1)}
	c.waiters = append(c.waiters, added)
	c.mutex.Unlock()
	select {
	case summary := <-added.result:
		return summary, nil
	case <-ctx.Done():
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.waiters = slices.DeleteFunc(c.waiters, func(w *waiter) bool { return w == added })
		return raft.Summary{}, ctx.Err()
	}
}

func (c *consensus) getSummary() raft.Summary {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.node.Summary
}

func (c *consensus) saveRestartState(retained *restartState) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	retained.isAttested, retained.statedPlacement = c.replica.IsAttested(), cmp.Or(c.mesh.statedPlacement, retained.statedPlacement)
}

func (c *consensus) getAddressLocked(id raft.VoterID) string {
	if id == raft.NoVoter {
		return ""
	}
	return c.replica.GetAddress(id)
}

func (c *consensus) getLeadership() service.Leadership {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	leadership := c.node.GetLeadership()
	leadership.IsSuperseded = c.tieredLog.successors.GetAppendRefusal() != nil
	return leadership
}

func (c *consensus) runClock(ctx context.Context) {
	ticker := time.NewTicker(raft.TickInterval)
	defer ticker.Stop()
	meter := cpuMeter{usedDuration: budget.GetCPUTime()}
	for notify.Wait(ctx, ticker.C) {
		usage := meter.measureUsage()
		usage.IsOverloaded = c.uplinkServer.IsOverloaded()
		c.applyInput(func(now clock.Instant) {
			c.node.Tick(now, usage)
			c.mesh.refreshRoutesLocked()
		})
	}
}

// handleMessage processes a message that arrived from peer on conn, and reports whether peer is accepted for its slot.
func (c *consensus) handleMessage(conn *transport.Conn, peer *peerProcess, message *raft.Message) (isAccepted bool) {
	c.applyInput(func(now clock.Instant) {
		c.mesh.requestConn = conn
		if isAccepted = c.mesh.isAcceptedLocked(peer, message); !isAccepted {
			c.replica.StepUndialed(now, message)
			return
		}
		isFromLeader := c.node.IsFromLeader(message)
		if isFromLeader && (message.Kind == raft.KindAppend || message.Kind == raft.KindHeartbeat) {
			c.mesh.getPeerLane(message.From, message.Kind).inbound = conn
		}
		if isFromLeader && message.Kind == raft.KindHeartbeat {
			c.elections.RecordHeartbeat(now, message.Term, c.getName(message.From))
		}
		c.node.Step(now, message)
	})
	return isAccepted
}

func (c *consensus) proposeBatch(batch event.Batch) (isAccepted bool) {
	c.applyInput(func(now clock.Instant) {
		if isAccepted = c.replica.Propose(now, batch); isAccepted {
			c.commitTimer.RecordProposal(now, batch.LogPosition())
		}
	})
	return isAccepted
}

func (c *consensus) listElectionEvents() []service.ElectionEvent {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.elections.ListEvents()
}

func (c *consensus) recordNotice(notice raft.Notice) {
	if notice.Kind == raft.NoticeLeaderSlow {
		evidence := c.node.SlowTransfer.Describe(c.listAssignments().ListNames())
		c.elections.RecordSlowLeader(notice.Term, evidence)
		c.logger.Warn("transferring leadership, because this voter is slow", "term", notice.Term, "cause", evidence.Cause, "evidence", evidence.Describe())
		return
	}
	c.elections.RecordNotice(notice, c.getName(notice.Peer))
	c.logger.Info("election event", "event", notice.Kind, "term", notice.Term, "peer", c.getName(notice.Peer))
}
