package sim

import (
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/raft"
	"github.com/quorlog/quorlog/internal/sequencer"
)

const (
	faultDuration  = 10 * time.Second
	healingTimeout = 30 * time.Second
	// From firstArchiveSeed on, voters remove archived segments and start from checkpoints.
	firstArchiveSeed = 1_000_000_000
)

// Result describes a run. Equal seeds give equal results.
type Result struct {
	Commit        event.Tip
	ElectionCount int
	StepCount     uint64
}

// RunSeed simulates one cluster under faults, heals it, and requires progress. It returns the
// first violated check. trace, unless nil, receives the faults and elections.
func RunSeed(seed uint64, trace io.Writer) (Result, error) {
	random := rand.New(rand.NewPCG(seed, 0))
	c := newCluster(random, drawSettings(random), trace)
	err := c.runChecked(func() {
		c.network.networkConditions = c.drawNetworkConditions()
		c.startAll()
		c.startRelayChanges()
		load, faults := c.startWorkload(drawElement(random, 10*time.Millisecond, 40*time.Millisecond)), c.startFaults()
		if c.archive.isEnabled = seed >= firstArchiveSeed; c.archive.isEnabled {
			faults.startArchiveFaults()
		}
		c.runFor(faultDuration)
		load.isStopped, faults.isStopped = true, true
		c.heal()
		c.requireProgress()
	})
	return Result{Commit: c.checker.getCommit(), ElectionCount: len(c.checker.leaders), StepCount: c.stepCount}, err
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
	sequencerLimits.MaxUnindexedIDs = drawElement(random, 16, 256)
	return settings{
		voterCount: drawElement(random, 1, 3, 3, 3, 5, 5, 5, 5, 5, 5, 5, 5), gatewayCount: 2, followerCount: 2,
		raftLimits:      raft.Limits{MessageBytes: drawBytes(), WindowBytes: drawBytes(), ResendBytes: drawBytes(), BacklogBytes: 4 * drawBytes()},
		sequencerLimits: sequencerLimits,
		segmentBytes:    drawElement[int64](random, 4<<10, 32<<10), tailBytes: drawBytes(),
		indexTableEntries: drawElement(random, 16, 128), indexHashMask: drawElement[uint64](random, math.MaxUint64, 0xFF<<56),
		maxDiskDelay: drawElement(random, time.Millisecond, 5*time.Millisecond, 50*time.Millisecond),
	}
}

// heal ends all faults, but may leave a minority of voters down if the others need no recovery.
func (c *cluster) heal() {
	c.tracef("all faults end")
	c.network.healCuts()
	c.archive.isDown = false
	c.network.networkConditions = healthyNetwork
	for _, v := range c.machines {
		v.disk.isStalled, v.disk.isRepairStalled = false, false
		v.disk.data.SetCapacity(-1)
	}
	for _, current := range c.hosts {
		current.resume()
	}
	c.startAll()
	if c.drawChance(0.5) {
		// A delayed fence from an earlier process could still send a voter back to recovery.
		c.runFor(drawElement(c.random, 0, maxLongDelay))
		if c.countVoters(func(v *voter) bool { return !v.isVerified() || v.hasLostDisk() || v.isContested() || !v.disk.hasMarker }) == 0 {
			for range c.getMajority() - 1 {
				drawElement(c.random, c.voters...).kill()
			}
		}
	}
}

// requireProgress requires a new acknowledgement, and then that every running member has the whole log.
func (c *cluster) requireProgress() {
	request, isAcknowledged := c.buildAppend(fmt.Sprint("probe-", c.now), ""), false
	for deadline := c.now.Add(healingTimeout); !isAcknowledged || !c.hasConverged(); c.runFor(200 * time.Millisecond) {
		if c.now > deadline {
			c.checker.failf("no progress %s after healing; acknowledged: %t\n%s", healingTimeout, isAcknowledged, c.describeMembers())
		}
		c.completeTakeovers()
		if !isAcknowledged {
			c.sendAttempt(request, func() { isAcknowledged = true })
		}
	}
}

func (c *cluster) hasConverged() bool {
	commit := c.checker.getCommit()
	return !slices.ContainsFunc(c.followers, func(f *follower) bool { return f.view.Tip() != commit }) &&
		!slices.ContainsFunc(c.voters, func(v *voter) bool {
			return v.isRunning && (!v.isVerified() || v.hasLostDisk() || v.summary.StoredIndex != commit.Index || v.intake.index.Tip() != commit)
		})
}

func (c *cluster) describeMembers() string {
	var description strings.Builder
	for _, v := range c.machines {
		obstacle, missing := v.replica.Diagnose()
		fmt.Fprintf(&description, "%s: running %t, %+v, obstacle %d %v, indexed %d, damage %v\n",
			v.name, v.isRunning, v.summary, obstacle, missing, v.intake.index.Tip().Index, v.disk.store.ListDamage())
	}
	for _, f := range c.followers {
		fmt.Fprintf(&description, "%s: index %d\n", f.name, f.view.Tip().Index)
	}
	return description.String()
}
