package swim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"
)

var maxStarvedWait = flag.Duration("max-starved-wait", 900*time.Millisecond, "longest usual wait for a time slice in TestStarvedSurvivors")
var massFailureSize = flag.Int("mass-failure-size", maxRaceProcesses, "member count of TestStarvedSurvivors")

// starveHost lets each of processes handle at most 8 inputs once in each wait, until duration has passed.
func (w *network) starveHost(processes []*process, duration time.Duration, drawWait func(p *process, elapsed time.Duration) time.Duration) {
	const maxInputCount = 8
	start := w.now
	for _, p := range processes {
		w.pauseProcess(p, duration)
		var runSlice func()
		runSlice = func() {
			if elapsed := w.now.Sub(start); elapsed < duration {
				w.runTimeSlice(p, maxInputCount)
				w.scheduleEvent(drawWait(p, elapsed), runSlice)
			}
		}
		w.scheduleEvent(drawWait(p, 0), runSlice)
	}
}

// newGrowingWaits returns waits that grow to between half of maxWait and maxWait. After rampDuration, one in 20 is three times maxWait.
func (w *network) newGrowingWaits(rampDuration, maxWait time.Duration) func(*process, time.Duration) time.Duration {
	return func(_ *process, elapsed time.Duration) time.Duration {
		if elapsed > rampDuration && w.random.IntN(20) == 0 {
			return 3 * maxWait
		}
		limit := maxWait / 10 * time.Duration(1+int(9*min(elapsed, rampDuration)/rampDuration))
		return limit/2 + time.Duration(w.random.Int64N(int64(limit/2)))
	}
}

// This is the scenario overload-gateways: the waits of nearly all members grow, and some are much longer than the rest.
func TestStarvedHostCausesNoDeathAndNoFloodOfPackets(t *testing.T) {
	t.Parallel()
	for _, rampDuration := range []time.Duration{4 * time.Second, 10 * time.Second} {
		t.Run(fmt.Sprint(rampDuration), func(t *testing.T) {
			const duration, maxWait = 30 * time.Second, 2 * time.Second
			w := newCluster(t, maxRaceProcesses)
			w.starveHost(w.processes[10:], duration, w.newGrowingWaits(rampDuration, maxWait))
			if rate := w.measurePacketRate(duration + time.Millisecond); rate > 10 {
				t.Errorf("%.1f packets per member and second, expected at most 10", rate)
			}
			w.runUntil("views converge", 15*time.Second, w.isConverged)
		})
	}
}

func TestFullProbeEndsWhenManyAnswersAreLate(t *testing.T) {
	t.Parallel()
	w := newCluster(t, maxRaceProcesses)
	// Heartbeats stay on time, so only the full probe can reach a verdict. A third answer after its end.
	taker := w.processes[0]
	w.adjustDatagram = func(from, to *process) (time.Duration, float64) {
		if to != taker || taker.findSubject(from.self.Name) != nil {
			return 0, 0
		}
		return time.Duration(from.index%3) * 2 * time.Second, 0
	}
	w.deliverInput(taker, func() { taker.fullProbe.startStage(w.now, stageFullProbe, "") })
	w.runUntil("the census ends", 3*time.Second, func() bool { return !w.hasRunningFullProbe() })
	w.runFor(5 * time.Second)
}

func TestStarvedMemberThatGoesSilentIsDeclaredDead(t *testing.T) {
	t.Parallel()
	w := newCluster(t, maxRaceProcesses)
	target := w.processes[10]
	for range minPausedTickCount {
		w.runFor(target.nextTick.Sub(w.now) - time.Millisecond)
		w.pauseProcess(target, 2*maxHarmlessPause)
		w.runFor(2 * maxHarmlessPause)
	}
	w.silenceProcess(target)
	w.runFor(pauseGracePeriod - time.Second)
	w.mayListDead = func(_, listed *process) bool { return listed == target }
	w.runUntilListed(2*time.Second, 0.99, stateDead, target)
}

func TestMemberWithLateTicksLearnsOfAMassFailureWithoutAFullProbe(t *testing.T) {
	t.Parallel()
	w := newCluster(t, 60)
	busy, failed := w.processes[10], w.processes[40:]
	for range minPausedTickCount {
		w.runFor(busy.nextTick.Sub(w.now) - time.Millisecond)
		w.pauseProcess(busy, maxHarmlessPause/2)
		w.runFor(maxHarmlessPause)
	}
	w.mayListDead = func(_, listed *process) bool { return listed.isPaused }
	for _, p := range failed {
		w.silenceProcess(p)
	}
	w.runFor(3 * time.Second)
	if !w.hasRunningFullProbe() || busy.fullProbe.stage != stageIdle {
		t.Errorf("the busy member's census has stage %d, expected only the others to take one", busy.fullProbe.stage)
	}
	w.runUntilListed(12*time.Second, 1, stateDead, failed...)
}

// The gateways of half of the hosts are starved, and then every third member vanishes, two voters among them.
func TestStarvedSurvivorsOfAMassFailureAreNotDeclaredDead(t *testing.T) {
	t.Parallel()
	const rampDuration, duration = 8 * time.Second, 24 * time.Second
	w, victims := newCluster(t, *massFailureSize), map[*process]bool{}
	isLost := func(p *process) bool { return p.index%3 == 0 }
	w.mayListDead = func(_, listed *process) bool {
		if !isLost(listed) {
			victims[listed] = true
		}
		return true
	}
	starved := slices.DeleteFunc(slices.Clone(w.processes[seedCount:]), func(p *process) bool { return p.index%hostCount < hostCount/2 })
	w.starveHost(starved, rampDuration+duration, w.newGrowingWaits(rampDuration, *maxStarvedWait))
	w.runFor(rampDuration)
	w.isCut = func(from, to *process) bool { return isLost(from) || isLost(to) }
	for _, p := range w.processes {
		p.isKilled = isLost(p)
	}
	w.measurePacketRate(duration)
	w.runUntil("views converge", 30*time.Second, w.isConverged)
	if len(victims) > 0 {
		t.Errorf("%d live members were listed as dead, expected none", len(victims))
	}
}

func TestVerdictNeedsNoAnswerOfAVoter(t *testing.T) {
	t.Parallel()
	w := newCluster(t, 30)
	silent := w.processes[10]
	// A voter that recovers from a pause answers no query.
	for _, voter := range w.processes[:seedCount] {
		w.deliverInput(voter, func() { voter.remainingRecoveryRounds = 1000 })
	}
	w.silenceProcess(silent)
	w.mayListDead = func(_, listed *process) bool { return listed == silent }
	w.runUntilListed(5*time.Second, 1, stateDead, silent)
}
