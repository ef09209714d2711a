package voter

import (
	"slices"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/consensus/raft"
)

// testIndexBytes take testCopyDuration to copy.
const testIndexBytes, testCopyDuration = 100 * assumedCopyBytesPerSecond, 100 * time.Second

// newLaggingState describes a voter with gapBytes before the disks of leader 2 and replica 3.
func newLaggingState(gapBytes int64) catchUpState {
	return catchUpState{
		stagedSource: raft.NoVoter, hasMajority: true, indexBytes: testIndexBytes, leader: 2,
		peers: []peerRange{{id: 2, baseIndex: 100, storedIndex: 200, gapBytes: gapBytes}, {id: 3, baseIndex: 110, storedIndex: 200, gapBytes: gapBytes}},
	}
}

func (p *checkpointPlanner) requirePlan(t *testing.T, state catchUpState, elapsed time.Duration, expectsCheckpoint bool, expected ...raft.VoterID) {
	t.Helper()
	if isNeeded, sources := p.planCheckpoint(state, elapsed); isNeeded != expectsCheckpoint || !slices.Equal(sources, expected) {
		t.Fatalf("isNeeded is %t and the sources are %v, expected %t and %v", isNeeded, sources, expectsCheckpoint, expected)
	}
}

func TestCheckpointSourcesAreContinuedByTheOtherVoters(t *testing.T) {
	for name, test := range map[string]struct {
		commitIndex event.Index
		lagging     peerRange
		expected    []raft.VoterID
	}{
		"a peer behind every other base is omitted": {0, peerRange{id: 1, baseIndex: 50, storedIndex: 99}, []raft.VoterID{3, 2}},
		"a peer that reaches another base is used":  {0, peerRange{id: 1, baseIndex: 50, storedIndex: 100}, []raft.VoterID{1, 3, 2}},
		"a peer that is catching up is omitted":     {0, peerRange{id: 1, baseIndex: 50, storedIndex: 100, isCatchingUp: true}, []raft.VoterID{3, 2}},
		"an empty peer is omitted":                  {0, peerRange{id: 1}, []raft.VoterID{3, 2}},
		"a continued log needs no checkpoint":       {50, peerRange{id: 1, baseIndex: 50, storedIndex: 100}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			state := newLaggingState(0)
			state.commitIndex, state.indexBytes, state.peers = test.commitIndex, 0, slices.Insert(state.peers, 0, test.lagging)
			new(checkpointPlanner).requirePlan(t, state, 0, test.expected != nil, test.expected...)
		})
	}
}

func TestLaggingPeerIsNoSourceWhenTheOthersDoNotAnswer(t *testing.T) {
	state := newLaggingState(2 * testIndexBytes)
	state.peers = state.peers[1:]
	state.peers[0].isCatchingUp = true
	new(checkpointPlanner).requirePlan(t, state, 0, false)
}

func TestOnlyAGapSmallerThanTheIndexIsReplayed(t *testing.T) {
	var replaying checkpointPlanner
	replaying.requirePlan(t, newLaggingState(testIndexBytes-1), 0, false)
	// A later estimate, which varies with the size of recent events, does not end a replay.
	replaying.requirePlan(t, newLaggingState(2*testIndexBytes), 0, false)
	new(checkpointPlanner).requirePlan(t, newLaggingState(testIndexBytes), 0, true, 3, 2)
}

func TestAnyGapAfterACheckpointIsReplayedUntilTheReplayStalls(t *testing.T) {
	planner, state := checkpointPlanner{isReplaying: true}, newLaggingState(10*testIndexBytes)
	for range 50 {
		state.commitIndex++
		planner.requirePlan(t, state, time.Hour, false)
	}
	planner.requirePlan(t, state, testCopyDuration, false)
	planner.requirePlan(t, state, minStallTimeout, true, 3, 2)
	// The copy has discarded the index, so the replay must not resume.
	state.indexBytes, state.stagedSource = 0, 3
	planner.requirePlan(t, state, 0, true, 3, 2)
}

func TestInterruptedCopyWaitsForItsSourceAsLongAsARepeatWouldTake(t *testing.T) {
	planner, state := checkpointPlanner{}, newLaggingState(1)
	state.stagedBytes, state.stagedSource = testIndexBytes, state.leader
	planner.requirePlan(t, state, time.Hour, true, 2)
	withoutSource := state
	withoutSource.peers = state.peers[1:]
	planner.requirePlan(t, withoutSource, testCopyDuration/2, true)
	planner.requirePlan(t, withoutSource, testCopyDuration/2, true, 3)
	planner.requirePlan(t, state, 0, true, 2, 3)
}

func TestBegunCopyContinuesWithoutAGapUntilItsSourcesFailOrTheIndexIsRebuilt(t *testing.T) {
	planner, state := checkpointPlanner{}, newLaggingState(0)
	state.commitIndex, state.stagedBytes, state.stagedSource = 200, testIndexBytes, 3
	planner.requirePlan(t, state, 0, false)
	state.indexBytes = 0
	planner.requirePlan(t, state, 0, true, 3)
	partitioned := state
	partitioned.peers, partitioned.hasMajority = nil, false
	planner.requirePlan(t, partitioned, time.Hour, true)
	state.commitIndex++
	planner.requirePlan(t, state, testCopyDuration, true, 3, 2)
	planner.requirePlan(t, state, minStallTimeout, false)
}

func TestReplayIsAbandonedOnlyIfItKeepsFallingBehind(t *testing.T) {
	// The sources remove one segment every segmentSeconds. Rates are in batches a second.
	const removalRate, segmentSeconds, periodSeconds = 1000, 3, int((minStallTimeout + testCopyDuration) / time.Second)
	for name, test := range map[string]struct {
		gapBatchCount, replayRate, logRate int
		// expectedSecond is when a checkpoint is planned, or 0 for never.
		expectedSecond int
	}{
		"far slower than the log":              {100_000, 1, 1000, periodSeconds},
		"slightly slower than the log":         {10_000, 900, 1000, 9 * periodSeconds},
		"slightly faster than the log":         {1_000_000, 1100, 1000, 0},
		"slower than the removal of a backlog": {100_000, 500, 400, 0},
		"faster than a slow removal":           {1_000_000, 1100, 2000, 0},
	} {
		for _, isInstalled := range []bool{false, true} {
			planner, checkpointSecond := checkpointPlanner{isReplaying: isInstalled}, 0
			for second := 0; second < 100*periodSeconds && checkpointSecond == 0; second++ {
				state := newLaggingState(1)
				state.commitIndex = event.Index(second * test.replayRate)
				for i := range state.peers {
					state.peers[i].baseIndex = event.Index(test.gapBatchCount + (second-second%segmentSeconds)*removalRate)
					state.peers[i].storedIndex = event.Index(100_000_000 + second*test.logRate)
				}
				if isNeeded, _ := planner.planCheckpoint(state, time.Second); isNeeded {
					checkpointSecond = second
					planner.requirePlan(t, state, time.Second, true, 3, 2)
				}
			}
			if checkpointSecond != test.expectedSecond {
				t.Errorf("%s, isInstalled %t: a checkpoint is planned at second %d, expected %d", name, isInstalled, checkpointSecond, test.expectedSecond)
			}
		}
	}
}
