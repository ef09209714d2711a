package sim

import (
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/write/sequencer"
)

const (
	faultDuration  = 10 * time.Second
	healingTimeout = 30 * time.Second
	// From firstArchiveSeed on, voters remove archived segments and start from checkpoints.
	firstArchiveSeed = 1_000_000_000
	// From firstConditionSeed on, appends have conditions, and only odd seeds an archive.
	firstConditionSeed = 2_000_000_000
)

// Result describes a run. Equal seeds give equal results.
type Result struct {
	Commit              event.LogPosition
	ElectionCount       int
	StepCount           uint64
	ForwardedBatchCount int
	// AssignmentCount counts the assignments that took a slot from its owner.
	AssignmentCount int
	Remedy          Remedy
	// StoredConditionCount and FailedConditionCount count the conditional appends that were stored, and the conflicts.
	StoredConditionCount, FailedConditionCount int
}

// RunSeed simulates one cluster under faults, heals it, and requires progress. It returns the
// first violated check. trace, unless nil, receives the faults and elections.
func RunSeed(seed uint64, trace io.Writer) (Result, error) {
	random := rand.New(rand.NewPCG(seed, 0))
	c := newCluster(random, drawSettings(random), trace)
	if c.hasConditions = seed >= firstConditionSeed; seed%4 == 0 && !c.hasConditions {
		c.initialFeatureLevel, c.upgradeIndex = drawElement(random, wire.FeatureLevel2, wire.FeatureLevel3, wire.FeatureLevel3), 0
		c.upgradeAt = c.now.Add(c.drawDuration(0, 2*faultDuration))
	}
	c.skipsDialCheck = c.drawChance(0.25)
	err := c.runChecked(func() {
		c.network.networkConditions = c.drawNetworkConditions()
		c.startAll()
		c.startRelayChanges()
		load, faults := c.startWorkload(drawElement(random, 10*time.Millisecond, 40*time.Millisecond)), c.startFaults()
		if c.archive.isEnabled = seed >= firstArchiveSeed && (!c.hasConditions || seed%2 == 1); c.archive.isEnabled {
			faults.startArchiveFaults()
		}
		c.runFor(faultDuration)
		load.isStopped, faults.isStopped = true, true
		c.healFaults()
		c.requireProgress()
	})
	return Result{
		Commit: c.checker.getCommit(), ElectionCount: len(c.checker.leaders), StepCount: c.stepCount, ForwardedBatchCount: c.forwardedBatchCount,
		AssignmentCount: c.checker.assignments.replacementCount, Remedy: c.remedy,
		StoredConditionCount: c.checker.conditions.storedCount, FailedConditionCount: c.checker.conditions.failedCount,
	}, err
}

// runChecked converts a violated check, or a panic of the production code, to an error.
func (c *cluster) runChecked(run func()) (err error) {
	defer func() {
		switch recovered := recover().(type) {
		case nil:
			for _, v := range c.machines {
				v.kill() // Releases the index's memory, which is outside the Go heap.
			}
		case violation:
			err = fmt.Errorf("at %s: %w", time.Duration(c.now), recovered.error)
		default:
			err = fmt.Errorf("at %s: panic: %v\n%s", time.Duration(c.now), recovered, debug.Stack())
		}
	}()
	run()
	return nil
}

// drawSettings favours limits so small that a few appends reach them.
func drawSettings(random *rand.Rand) settings {
	drawBytes := func() int64 { return drawElement[int64](random, 600, 4<<10, 1<<20) }
	sequencerLimits := sequencer.GetDefaultLimits()
	sequencerLimits.MaxPendingBytes, sequencerLimits.MaxHeldBytes = 4*int(drawBytes()), int(drawBytes())
	sequencerLimits.BatchBytes, sequencerLimits.CachedIDs = int(drawBytes()), drawElement(random, 0, 8)
	sequencerLimits.MaxBacklogIDs = sequencerLimits.CachedIDs
	sequencerLimits.MaxUnindexedIDs = drawElement(random, 16, 256)
	return settings{
		voterCount: drawElement(random, 1, 3, 3, 3, 5, 5, 5, 5, 5, 5, 5, 5), gatewayCount: 2, followerCount: 2,
		raftLimits: raft.Limits{
			MessageBytes: drawBytes(), WindowBytes: drawBytes(), ResendBytes: drawBytes(), BacklogBytes: 4 * drawBytes(), CongestionBytes: 600,
			ResendDuration: time.Duration(sequencerLimits.CachedIDs) * 25 * time.Millisecond,
		},
		sequencerLimits: sequencerLimits, gatewayPendingBytes: 16 << 10, indexMemoryBytes: 64 << 10,
		segmentBytes: drawElement[int64](random, 4<<10, 32<<10), tailBytes: drawBytes(),
		indexTableEntries: drawElement(random, 16, 128), indexHashMask: drawElement[uint64](random, math.MaxUint64, 0xFF<<56),
		maxDiskDelay:   drawElement(random, time.Millisecond, 5*time.Millisecond, 50*time.Millisecond),
		maxWakeupDelay: drawElement(random, 0, time.Millisecond, 5*time.Millisecond), hasLocalClients: random.IntN(5) == 0,
		replacesPausedLeader: random.IntN(5) == 0, isAlwaysQueueing: random.IntN(3) == 0,
	}
}
