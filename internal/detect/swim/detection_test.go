package swim

import (
	"flag"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/service"
)

var (
	randomSeed    = flag.Uint64("seed", 1, "seed of the virtual network")
	memberCount   = flag.Int("members", fullClusterSize, "cluster size of TestDetectionTimeAndCost; 5000 needs about 10 GB")
	faultDuration = flag.Duration("fault-duration", 20*time.Second, "virtual duration of packet loss and starvation")
)

func TestDetectionTimeAndCost(t *testing.T) {
	t.Parallel()
	w := newCluster(t, *memberCount)
	w.checkIdle()

	killed, silent := w.processes[10], w.processes[11]
	w.killProcess(killed)
	w.runUntilListed(time.Second, 0.99, stateDead, killed)
	w.runUntilListed(10*time.Second, 1, stateDead, killed)

	// The worst case is a silence that starts just after a heartbeat.
	w.runFor(silent.nextTick.Sub(w.now))
	start, startPacketCount := w.now, w.packetCount
	w.pauseProcess(silent, time.Hour)
	w.mayListDead = func(_, listed *process) bool { return listed == silent }
	w.runUntilListed(5*time.Second, 0.99, stateDead, silent)
	rate := float64(w.packetCount-startPacketCount) / float64(*memberCount) / w.now.Sub(start).Seconds()
	t.Logf("%.2f packets per member and second during detection", rate)
	if rate > 15 {
		t.Error("expected at most 15 packets per member and second")
	}
	w.runUntilListed(10*time.Second, 1, stateDead, silent)
	w.checkIdle()
}

func TestSilentHostIsDetected(t *testing.T) {
	t.Parallel()
	w := newCluster(t, fullClusterSize)
	var silent []*process
	for index := seedCount; index < fullClusterSize; index += hostCount {
		silent = append(silent, w.processes[index])
		w.pauseProcess(w.processes[index], time.Hour)
	}
	w.mayListDead = func(_, listed *process) bool { return listed.isPaused }
	w.runUntilListed(5*time.Second, 0.99, stateDead, silent...)
}

func TestSmallClustersDetectFailures(t *testing.T) {
	t.Parallel()
	for size := 2; size <= 20; size++ {
		w := newCluster(t, size)
		target := w.processes[size-1]
		w.mayListDead = func(_, listed *process) bool { return listed == target }
		w.pauseProcess(target, 6*time.Second)
		w.runUntilListed(5*time.Second, 1, stateDead, target)
		w.runUntilListed(4*time.Second, 1, stateAlive, target)
		w.runFor(time.Second)
		w.killProcess(target)
		w.runUntilListed(time.Second, 1, stateDead, target)
	}
}

func TestPacketLossCausesNoSuspicion(t *testing.T) {
	t.Parallel()
	w := newCluster(t, fullClusterSize)
	w.lossRate = 0.05
	w.measurePacketRate(*faultDuration)
	if w.suspicionCount > 0 {
		t.Errorf("suspicion count is %d, expected 0", w.suspicionCount)
	}
	silent := w.processes[10]
	w.pauseProcess(silent, time.Hour)
	w.mayListDead = func(_, listed *process) bool { return listed == silent }
	w.runUntilListed(5*time.Second, 0.99, stateDead, silent)
}

// repeatPauses lets p run for 1 ms between pauses, until duration has passed.
func (w *network) repeatPauses(p *process, duration time.Duration, drawPause func() time.Duration) {
	if pause := drawPause(); pause < duration {
		w.pauseProcess(p, pause)
		w.scheduleEvent(pause+time.Millisecond, func() { w.repeatPauses(p, duration-pause-time.Millisecond, drawPause) })
	}
}

func TestStarvedMembersNeitherDieNorEvict(t *testing.T) {
	t.Parallel()
	w := newCluster(t, fullClusterSize)
	w.lossRate = 0.05
	for _, p := range w.processes[100:130] {
		w.repeatPauses(p, *faultDuration, func() time.Duration { return time.Duration(w.random.Int64N(int64(2 * time.Second))) })
	}
	w.measurePacketRate(*faultDuration)
	t.Logf("%d suspicions per member", w.suspicionCount/fullClusterSize)
	w.runUntil("views converge", 10*time.Second, w.isConverged)
}

// This is the cycle of the scenario gossip-cpu-starvation, with time slices that are shorter than a
// round trip. The jitter of 90 ms stands for a loaded host's scheduling delay.
func TestShortTimeSliceInEachThreeSecondsPreventsADeathVerdict(t *testing.T) {
	t.Parallel()
	const cycleDuration = 3 * time.Second
	for _, test := range []struct{ sliceDuration, maxJitter time.Duration }{
		{time.Millisecond, 2 * time.Millisecond}, {50 * time.Millisecond, 90 * time.Millisecond},
	} {
		w := newCluster(t, maxRaceProcesses)
		w.maxJitter = test.maxJitter
		for index, p := range w.processes[50:60] {
			for start := time.Duration(index) * cycleDuration / 10; start < *faultDuration; start += cycleDuration {
				w.scheduleEvent(start, func() { w.pauseProcess(p, cycleDuration-test.sliceDuration) })
			}
		}
		if w.runFor(*faultDuration); w.suspicionCount == 0 {
			t.Errorf("%+v: suspicion count is 0, expected the pauses to cause accusations", test)
		}
	}
}

func TestAckThatCrossesAnSuspicionReportPostponesTheVerdict(t *testing.T) {
	t.Parallel()
	w := newCluster(t, 20)
	target := w.processes[10]
	for _, p := range w.processes {
		if s := p.findSubject(target.self.Name); s != nil {
			w.deliverInput(p, func() { p.startProbe(s.member, reasonHeartbeatsStopped) })
			w.scheduleInput(p, 500*time.Millisecond, func() { p.accuseMember(s.member, reasonHeartbeatsStopped) })
		}
	}
	// The target answers the pings at the instant of the suspicion reports, and never receives those.
	w.pauseProcess(target, 500*time.Millisecond)
	w.runFor(500 * time.Millisecond)
	w.pauseProcess(target, time.Hour)
	w.runFor(3 * time.Second)
	w.mayListDead = func(_, listed *process) bool { return listed == target }
	w.runUntilListed(2*time.Second, 1, stateDead, target)
}

func TestHeartbeatThatCrossesAProbePostponesTheVerdict(t *testing.T) {
	t.Parallel()
	w := newCluster(t, 20)
	target := w.processes[10]
	w.runFor(target.nextTick.Sub(w.now))
	w.pauseProcess(target, time.Hour)
	for _, p := range w.processes {
		if s := p.findSubject(target.self.Name); s != nil {
			w.deliverInput(p, func() { p.startProbe(s.member, reasonHeartbeatsStopped) })
		}
	}
	w.runFor(3 * time.Second)
	w.mayListDead = func(_, listed *process) bool { return listed == target }
	w.runUntilListed(2*time.Second, 1, stateDead, target)
}

func TestLostHeartbeatBeforeAPauseOfThreeSecondsKillsNobody(t *testing.T) {
	t.Parallel()
	w := newCluster(t, 20)
	w.runFor(10 * time.Second)
	target := w.processes[10]
	observer := w.byAddress[target.observers[0].Address]
	w.runFor(target.nextTick.Sub(w.now) - time.Millisecond)
	w.isCut = func(from, to *process) bool { return from == target && to == observer }
	w.runFor(observer.findSubject(target.self.Name).getDeadline().Sub(w.now))
	w.isCut = func(_, _ *process) bool { return false }
	w.pauseProcess(target, starvationCycle)
	if w.runFor(5 * time.Second); w.suspicionCount == 0 {
		t.Error("suspicion count is 0, expected the pause to cause accusations")
	}
}

func TestPausesOf900MillisecondsCauseNoSuspicion(t *testing.T) {
	t.Parallel()
	w := newCluster(t, fullClusterSize)
	for _, p := range w.processes[:30] {
		w.repeatPauses(p, 10*time.Second, func() time.Duration { return 900 * time.Millisecond })
	}
	w.runFor(12 * time.Second)
	if w.suspicionCount > 0 {
		t.Errorf("suspicion count is %d, expected 0", w.suspicionCount)
	}
}

func TestPausedObserverAccusesNobody(t *testing.T) {
	t.Parallel()
	w := newCluster(t, 50)
	// The pause interrupts a probe one round before it fails, and all packets meanwhile are lost.
	observer := w.processes[0]
	heal := w.partitionAt(1)
	w.runUntil("a probe is about to fail", 5*time.Second, func() bool {
		return len(observer.probes) > 0 && observer.probes[0].attemptCount == probeAttempts && observer.probes[0].remainingRounds == 1
	})
	w.pauseProcess(observer, 30*time.Second)
	w.runFor(30*time.Second - time.Millisecond)
	heal()
	w.suspicionCount = 0
	w.runUntil("views converge", 5*time.Second, func() bool { return !observer.isPaused && w.isConverged() })
	if w.suspicionCount > 0 {
		t.Errorf("suspicion count is %d, expected 0", w.suspicionCount)
	}
}

func TestIsolatedMemberSlowsItsProbes(t *testing.T) {
	t.Parallel()
	w := newCluster(t, 50)
	heal := w.partitionAt(1)
	w.runFor(20 * time.Second)
	for _, p := range w.processes {
		if isIsolated := p.index == 0; (p.health.penalty > 0) != isIsolated {
			t.Errorf("%s has health penalty %d, expected a positive one only on the isolated member", p.self.Name, p.health.penalty)
		}
	}
	heal()
	w.runUntil("views converge", 10*time.Second, w.isConverged)
	w.runUntil("the penalty is 0", 30*time.Second, func() bool { return w.processes[0].health.penalty == 0 })
}

func TestListingsExplainVerdicts(t *testing.T) {
	t.Parallel()
	w := newCluster(t, 30)
	killedVoter, silentGateway, observer := w.processes[1], w.processes[10], w.processes[20]
	w.mayListDead = func(_, listed *process) bool { return listed == killedVoter || listed == silentGateway }
	w.killProcess(killedVoter)
	w.pauseProcess(silentGateway, time.Hour)
	w.runFor(6 * time.Second)
	expectedReasons := map[string]string{killedVoter.self.Name: "connection refused", silentGateway.self.Name: "probe failed"}
	for _, m := range observer.ListMembers(w.now) {
		if expected, isDead := expectedReasons[m.Name]; isDead {
			if m.State != service.Dead || len(m.Accusations) < 2 || !strings.Contains(m.Accusations[0].Reason, expected) {
				t.Errorf("listed %+v, expected a death with two accusations of %q", m, expected)
			}
		} else if m.State != service.Alive || m.Accusations != nil {
			t.Errorf("listed %+v, expected an alive member without accusations", m)
		}
		if isWatched := slices.Contains(observer.watches, service.Endpoint{Name: m.Name, Address: m.Address}); (m.Phi != nil) != isWatched {
			t.Errorf("%s has phi %v, expected a value exactly for observed members", m.Name, m.Phi)
		}
	}
	if voters, gateways := observer.ListEndpoints(service.RoleVoter), observer.ListEndpoints(service.RoleGateway); len(voters) != 5 || len(gateways) != 24 {
		t.Errorf("listed %d voters and %d gateways, expected 5 and 24", len(voters), len(gateways))
	}
}

func TestEqualSeedsGiveEqualTraffic(t *testing.T) {
	t.Parallel()
	runScenario := func() uint32 {
		w := newNetwork(t)
		w.lossRate = 0.05
		for range 40 {
			w.addProcess()
		}
		w.runFor(5 * time.Second)
		heal := w.partitionAt(15)
		w.runFor(15 * time.Second)
		heal()
		w.runFor(10 * time.Second)
		return w.trafficChecksum
	}
	if first, second := runScenario(), runScenario(); first != second {
		t.Errorf("traffic checksums are %x and %x, expected equal values", first, second)
	}
}
