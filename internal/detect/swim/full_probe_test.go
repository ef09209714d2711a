package swim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/service"
)

func (w *network) hasRunningFullProbe() bool {
	return slices.ContainsFunc(w.listRunning(), func(p *process) bool { return p.fullProbe.stage == stageFullProbe })
}

// requireNoFullProbe runs for duration, and fails the test if any member takes a full probe.
func (w *network) requireNoFullProbe(duration time.Duration) {
	w.t.Helper()
	for end := w.now.Add(duration); w.now < end; w.runFor(roundInterval) {
		if w.hasRunningFullProbe() {
			w.t.Fatalf("a census runs at %v, expected none", w.now.Sub(0))
		}
	}
}

func (w *network) silenceProcess(p *process) { w.pauseProcess(p, time.Hour) }

func TestMassFailureIsListedWithinFiveSeconds(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		size, failedCount int
		isKilled          bool
		lossRate          float64
	}{
		{305, 270, true, 0}, {305, 270, false, 0}, {305, 270, false, 0.05}, {305, 300, false, 0},
		{fullClusterSize, fullClusterSize / 3, false, 0}, {305, 100, true, 0.05}, {40, 13, false, 0}, {40, 32, true, 0},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			w := newCluster(t, test.size)
			w.lossRate = test.lossRate
			w.runFor(5 * time.Second)
			w.mayListDead = func(_, listed *process) bool { return listed.isKilled || listed.isPaused }
			// Whole hosts fail, as in a zone.
			failed := slices.SortedStableFunc(slices.Values(w.processes[seedCount:]), func(a, b *process) int { return a.index%hostCount - b.index%hostCount })[:test.failedCount]
			for _, p := range failed {
				if test.isKilled {
					w.killProcess(p)
				} else {
					w.silenceProcess(p)
				}
			}
			w.measurePacketRate(3 * time.Second)
			for _, p := range w.listRunning() {
				if count := service.CountMembers(p.ListMembers(w.now)); count[service.RoleGateway][service.Alive] > test.size-seedCount-test.failedCount {
					t.Fatalf("after 3 s, %s lists %v, expected no failed gateway as alive", p.self.Name, count)
				}
			}
			w.runUntilListed(2*time.Second, 1, stateDead, failed...)
			w.runUntil("views converge", 5*time.Second, w.isConverged)
		})
	}
}

func TestMassPauseOfThreeSecondsKillsNobody(t *testing.T) {
	t.Parallel()
	w := newCluster(t, maxRaceProcesses)
	for _, p := range w.processes[40:] {
		w.pauseProcess(p, starvationCycle)
	}
	w.runUntil("a census runs", 2*time.Second, w.hasRunningFullProbe)
	w.runFor(10 * time.Second)
	w.runUntil("views converge", 0, w.isConverged)
}

func TestFullProbeSparesStarvedMembers(t *testing.T) {
	t.Parallel()
	w := newCluster(t, maxRaceProcesses)
	starved := w.processes[10]
	w.repeatPauses(starved, 5*starvationCycle, func() time.Duration { return starvationCycle - time.Millisecond - 1 })
	w.runFor(4*starvationCycle + time.Millisecond)
	w.scheduleEvent(starvationCycle-time.Millisecond/2, func() { w.pauseProcess(starved, 2*starvationCycle) })
	w.runFor(starvationCycle)
	for _, p := range w.processes[60:] {
		w.killProcess(p)
	}
	w.runUntilListed(5*time.Second, 1, stateDead, w.processes[60:]...)
	w.runUntil("views converge", 10*time.Second, func() bool { return !starved.isPaused && w.isConverged() })
}

func TestFullProbeKillsNobodyBehindABrokenPath(t *testing.T) {
	t.Parallel()
	t.Run("relays reach both groups", func(t *testing.T) {
		w := newCluster(t, 60)
		w.isCut = func(from, to *process) bool { return min(from.index, to.index) < 15 && max(from.index, to.index) >= 45 }
		w.runUntil("a census runs", 10*time.Second, w.hasRunningFullProbe)
		w.runFor(time.Minute)
	})
	t.Run("the members that answered over TCP are then reported", func(t *testing.T) {
		w := newCluster(t, 60)
		w.adjustDatagram = dropDatagrams(func(from, to *process) bool { return (from.index < 20) != (to.index < 20) })
		taker := w.processes[10]
		w.runUntil("members answer over TCP", 10*time.Second, func() bool { return len(taker.fullProbe.indirectlyHeard) >= reachabilityCheckCount })
		for _, m := range taker.fullProbe.indirectlyHeard {
			taker.ReportImpairment(w.now, m.Name, service.ImpairmentUDPBlocked, evidencePeerUDPBlocked)
		}
		w.runFor(5 * time.Second)
	})
	t.Run("only TCP crosses", func(t *testing.T) {
		w := newCluster(t, 60)
		w.adjustDatagram = dropDatagrams(func(from, to *process) bool { return (from.index < 20) != (to.index < 20) })
		w.runUntil("a census runs", 10*time.Second, w.hasRunningFullProbe)
		w.runFor(time.Minute)
	})
}

func TestLossStarvationAndJoinsStartNoFullProbe(t *testing.T) {
	t.Parallel()
	w := newCluster(t, 100)
	w.lossRate = 0.05
	for range 200 {
		w.addProcess()
	}
	w.requireNoFullProbe(10 * time.Second)
	for _, p := range w.processes[100:115] {
		w.repeatPauses(p, time.Minute, func() time.Duration { return starvationCycle })
	}
	w.requireNoFullProbe(*faultDuration)
}

// The starved member sends its heartbeats to its lost observers, so the new ones know of no grace period.
func TestStarvedMemberSurvivesTheLossOfItsObservers(t *testing.T) {
	t.Parallel()
	const longPause = 9 * time.Second
	w := newCluster(t, maxRaceProcesses)
	starved := w.processes[10]
	w.mayListDead = func(_, listed *process) bool { return listed != starved && listed.isPaused }
	for range 4 {
		w.pauseProcess(starved, time.Second)
		w.runFor(time.Second + time.Millisecond)
	}
	w.pauseProcess(starved, longPause)
	for _, p := range w.processes {
		if p.index >= 70 || slices.Contains(starved.observers, starved.byName[p.self.Name]) {
			w.silenceProcess(p)
		}
	}
	w.runFor(longPause)
	w.runUntil("views converge", 20*time.Second, w.isConverged)
}
