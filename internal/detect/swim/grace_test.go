package swim

import (
	"testing"
	"time"
)

const starvationCycle = 3 * time.Second

// runTimeSlice lets the paused process p handle its oldest inputCount inputs and advance once.
func (w *network) runTimeSlice(p *process, inputCount int) {
	inputs := p.inbox[:min(inputCount, len(p.inbox))]
	p.isPaused, p.inbox = false, p.inbox[len(inputs):]
	w.deliverInput(p, func() {
		for _, input := range inputs {
			input()
		}
	})
	p.isPaused = true
}

func TestShortTimeSlicesThatLeaveABacklogPreventADeathVerdict(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		cycleDuration time.Duration
		maxInputCount int
		// After each time slice, up to maxLostCount are lost.
		maxLostCount int
	}{
		"occasional backlog": {starvationCycle, 300, 0},
		"growing backlog":    {starvationCycle, 8, 0},
		"timely heartbeats":  {200 * time.Millisecond, 1, 0},
		"lost time slices":   {starvationCycle, 300, 2},
	} {
		t.Run(name, func(t *testing.T) {
			w := newCluster(t, maxRaceProcesses)
			w.maxJitter = 90 * time.Millisecond
			for index, p := range w.processes[50:60] {
				start := time.Duration(index) * test.cycleDuration / 10
				w.scheduleEvent(start, func() { w.pauseProcess(p, *faultDuration-start) })
				for end := start + test.cycleDuration; end < *faultDuration; end += test.cycleDuration * time.Duration(1+w.random.IntN(test.maxLostCount+1)) {
					w.scheduleEvent(end-50*time.Millisecond, func() { w.runTimeSlice(p, w.random.IntN(test.maxInputCount+1)) })
				}
			}
			if w.runFor(*faultDuration); w.suspicionCount == 0 {
				t.Error("suspicion count is 0, expected the backlog to cause accusations")
			}
			w.runUntil("views converge", 10*time.Second, w.isConverged)
		})
	}
}

func TestGracePeriodsEnd(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		// precedeSilence starts just after a heartbeat of p.
		precedeSilence func(w *network, p *process)
		timeout        time.Duration
	}{
		"silent after a backlog": {func(w *network, p *process) {
			p.isPaused = true
			w.runFor(tickInterval)
			w.runTimeSlice(p, 0)
		}, 5 * time.Second},
		"silent just after a pause": {func(w *network, p *process) {
			w.pauseProcess(p, starvationCycle)
			w.runFor(starvationCycle)
		}, pauseGracePeriod + time.Second},
		"silent 300 ms after a pause": {func(w *network, p *process) {
			w.pauseProcess(p, starvationCycle)
			w.runFor(starvationCycle + 300*time.Millisecond)
		}, 5 * time.Second},
		"silent 2 s after a pause": {func(w *network, p *process) {
			w.pauseProcess(p, starvationCycle)
			w.runFor(starvationCycle + 2*time.Second)
		}, 5 * time.Second},
		"killed just after a pause": {func(w *network, p *process) {
			w.pauseProcess(p, starvationCycle)
			w.runFor(starvationCycle)
			w.killProcess(p)
		}, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			w := newCluster(t, 200)
			target := w.processes[10]
			w.runFor(target.nextTick.Sub(w.now))
			test.precedeSilence(w, target)
			target.isPaused = true
			w.mayListDead = func(_, listed *process) bool { return listed == target }
			w.runUntilListed(test.timeout, 0.99, stateDead, target)
		})
	}
}

func TestStarvedMembersDelayNoVerdict(t *testing.T) {
	t.Parallel()
	w := newCluster(t, fullClusterSize)
	for index, p := range w.processes[100:130] {
		w.scheduleEvent(time.Duration(index)*starvationCycle/30, func() {
			w.repeatPauses(p, time.Minute, func() time.Duration { return starvationCycle })
		})
	}
	w.runFor(starvationCycle)
	w.measurePacketRate(starvationCycle)
	silent := w.processes[10]
	w.pauseProcess(silent, time.Hour)
	w.mayListDead = func(_, listed *process) bool { return listed == silent }
	w.runUntilListed(5*time.Second, 0.99, stateDead, silent)
}

func TestMemberThatCannotReceiveIsDeclaredDead(t *testing.T) {
	t.Parallel()
	w := newCluster(t, 30)
	target, prober := w.processes[10], w.processes[11]
	w.isCut = func(_, to *process) bool { return to == target }
	w.mayListDead = func(observer, listed *process) bool { return observer == target || listed == target }
	w.deliverInput(prober, func() { prober.startProbe(prober.findPeer(target.self.Name), reasonProbeFailed) })
	w.runUntilListed(5*time.Second, 29.0/30, stateDead, target)
}

func TestVerdictIsNotListedWhileItsRefutationIsUnread(t *testing.T) {
	t.Parallel()
	w := newCluster(t, 20)
	starved, verdict := w.processes[10], w.processes[11].self.record
	verdict.state = stateDead
	// The verdict is not gossiped, so only the starved member verifies it.
	w.deliverInput(starved, func() { starved.mergeRecord(verdict, sourceExchange) })
	w.pauseProcess(starved, 2*unexpectedVerdictRounds*roundInterval)
	for range 2 * unexpectedVerdictRounds {
		w.runTimeSlice(starved, 0)
		w.runFor(roundInterval)
	}
	w.runUntil("views converge", 5*time.Second, w.isConverged)
}
