package swim

import (
	"slices"
	"testing"
	"time"
)

// https://github.com/weaviate/weaviate/pull/10698
func TestViewsMergeAfterBothSidesPurgedEachOther(t *testing.T) {
	t.Parallel()
	w := newCluster(t, 6)
	heal := w.partitionAt(3)
	w.runFor(purgeAge + time.Minute)
	for _, p := range w.processes {
		if len(p.byName) != 3 {
			t.Fatalf("%s knows %d members, expected 3", p.self.Name, len(p.byName))
		}
	}
	heal()
	w.runUntil("views converge", 10*time.Second, w.isConverged)
}

// https://github.com/hashicorp/consul/issues/5928
func TestMemberThatReachesFewPeersEvictsNobody(t *testing.T) {
	t.Parallel()
	w := newCluster(t, 60)
	restricted := w.processes[30]
	w.isCut = func(from, to *process) bool {
		return from == restricted && to.index >= 4 || to == restricted && from.index >= 4
	}
	w.mayListDead = func(observer, listed *process) bool { return observer == restricted || listed == restricted }
	w.runFor(2 * time.Minute)
	if w.suspicionCount == 0 {
		t.Error("suspicion count is 0, expected the cut to cause accusations")
	}
}

// https://github.com/hashicorp/consul/issues/6289
func TestMassJoinCausesNoSuspicionAndDelaysNoVerdict(t *testing.T) {
	t.Parallel()
	w := newCluster(t, fullClusterSize-500)
	for range 500 {
		w.addProcess()
	}
	w.runUntil("views converge", 10*time.Second, w.isConverged)
	if w.suspicionCount > 0 {
		t.Errorf("suspicion count is %d, expected 0", w.suspicionCount)
	}
	w.killProcess(w.processes[300])
	w.runUntilListed(time.Second, 0.99, stateDead, w.processes[300])
}

// https://github.com/hashicorp/consul/issues/9927
func TestChurnKeepsQueuesBounded(t *testing.T) {
	t.Parallel()
	w := newCluster(t, 60)
	for index := seedCount; index < seedCount+300; index++ {
		w.killProcess(w.processes[index])
		w.addProcess()
		w.runFor(30 * time.Millisecond)
		for _, p := range w.listRunning() {
			if length := max(p.queue.members.Len(), len(p.verifications), len(p.probes), len(p.suspicions)); length > len(p.byName) {
				t.Fatalf("%s has a queue of %d elements for %d members", p.self.Name, length, len(p.byName))
			}
		}
	}
	w.runUntil("views converge and queues are empty", 20*time.Second, func() bool {
		return w.isConverged() && !slices.ContainsFunc(w.listRunning(), func(p *process) bool { return p.queue.members.Len() > 0 })
	})
}

// https://github.com/hashicorp/consul/pull/8343
func TestTwoLeavesOfOneMemberEndInIdleGossip(t *testing.T) {
	t.Parallel()
	w := newCluster(t, 60)
	first := w.processes[30]
	firstLeave := first.Leave()
	w.sendPackets(first, firstLeave)
	w.killProcess(first)
	w.mayListDead = func(_, _ *process) bool { return false }
	w.runUntilListed(time.Second, 1, stateLeft, first)

	second := w.startProcess(first.self.Profile)
	w.runUntil("views converge", time.Second, w.isConverged)
	w.sendPackets(second, append(second.Leave(), firstLeave...))
	w.killProcess(second)
	w.runUntilListed(time.Second, 1, stateLeft, second)
	w.checkIdle()
}

// https://github.com/scylladb/scylladb/issues/8488
func TestDelayedHeartbeatsDoNotPostponeVerdict(t *testing.T) {
	t.Parallel()
	w := newCluster(t, 60)
	dead := w.processes[30]
	dead.isKilled = true
	// Random probes would detect the death too, so they are postponed for the whole test.
	for second := range 10 {
		w.scheduleEvent(time.Duration(second)*time.Second, func() {
			for _, p := range w.processes {
				p.tickCount = 0
			}
		})
	}
	for index := range 30 {
		dead.now = w.now.Add(time.Duration(index) * time.Millisecond)
		dead.sendHeartbeats()
		heartbeats := dead.effects.Packets
		dead.effects = Effects{}
		w.scheduleEvent(time.Duration(index)*time.Second, func() { w.sendPackets(dead, heartbeats) })
	}
	w.runUntilListed(5*time.Second+maxHeartbeatDelay, 1, stateDead, dead)
}

// https://github.com/akka/akka/issues/16624
func TestMemberKilledWithAllItsObserversIsDetected(t *testing.T) {
	t.Parallel()
	w := newCluster(t, 100)
	killed := []*process{w.processes[30]}
	for _, observer := range killed[0].observers {
		killed = append(killed, w.byAddress[observer.Address])
	}
	for _, p := range killed {
		w.killProcess(p)
	}
	w.runUntilListed(6*time.Second, 1, stateDead, killed...)
}
