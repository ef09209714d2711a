package swim

import (
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
)

func TestSimultaneousStartConverges(t *testing.T) {
	t.Parallel()
	for size, timeout := range map[int]time.Duration{10: 300 * time.Millisecond, fullClusterSize: 10 * time.Second} {
		w := newNetwork(t)
		// The random order starts most members before their seeds.
		for _, index := range w.random.Perm(size) {
			w.startProcess(getTestProfile(index))
			w.runFor(2 * time.Millisecond)
		}
		w.runUntil("views converge", timeout, w.isConverged)
	}
}

func TestJoinWaitsForLateSeed(t *testing.T) {
	t.Parallel()
	w := newNetwork(t)
	for index := range 10 {
		w.startProcess(getTestProfile(seedCount + index))
	}
	w.runFor(time.Minute)
	w.startProcess(getTestProfile(0))
	w.runUntil("views converge", time.Second, w.isConverged)
}

func TestHalvesMergeAfterTwoMinutes(t *testing.T) {
	t.Parallel()
	w := newCluster(t, fullClusterSize)
	heal := w.partitionAt(fullClusterSize / 2)
	w.measurePacketRate(2 * time.Minute)
	for _, p := range w.processes {
		if count := len(p.departedPeers.members); count < fullClusterSize/2 {
			t.Fatalf("%s lists %d dead members, expected the whole other side", p.self.Name, count)
		}
	}
	heal()
	w.runUntil("views converge", 10*time.Second, w.isConverged)
}

func TestPartitionMergesWithoutSeeds(t *testing.T) {
	t.Parallel()
	w := newCluster(t, 30)
	for _, p := range w.processes {
		p.seeds = nil
	}
	heal := w.partitionAt(15)
	w.runFor(2 * time.Minute)
	heal()
	w.runUntil("views converge", 10*time.Second, w.isConverged)
}

// A short partition heals while its verdicts are still being gossiped.
func TestVerdictsOfOtherSideKillNobody(t *testing.T) {
	t.Parallel()
	for duration := 3 * time.Second; duration < 8*time.Second; duration += 700 * time.Millisecond {
		w := newCluster(t, 60)
		w.lossRate = 0.05
		heal := w.partitionAt(25)
		w.runFor(duration)
		heal()
		w.runFor(5 * time.Second)
		w.runUntil("views converge", 5*time.Second, w.isConverged)
	}
}

func TestMemberLearnsDeathsThatItMissed(t *testing.T) {
	t.Parallel()
	w := newCluster(t, 60)
	heal := w.partitionAt(1)
	w.mayListDead = func(_, listed *process) bool { return listed.isKilled }
	for _, p := range w.processes[50:] {
		w.killProcess(p)
	}
	w.runFor(1500 * time.Millisecond)
	heal()
	w.runUntil("views converge", 10*time.Second, w.isConverged)
}

func TestRestartWithoutStoredState(t *testing.T) {
	t.Parallel()
	w := newCluster(t, 40)
	current := w.processes[20]
	w.mayListDead = func(_, listed *process) bool { return listed.self.Name == current.self.Name }
	for _, downtime := range []time.Duration{0, 30 * time.Millisecond, 3 * time.Second, 10 * time.Second} {
		for _, isSilent := range []bool{false, true} {
			for _, hasNewAddress := range []bool{false, true} {
				if current.isKilled = true; !isSilent {
					w.killProcess(current)
				}
				w.runFor(downtime)
				profile := current.self.Profile
				if hasNewAddress {
					profile.Address = getTestProfile(len(w.processes)).Address
				}
				current = w.startProcess(profile)
				w.runUntil("views converge", time.Second, w.isConverged)
				w.checkIdle()
			}
		}
	}
}

func TestDuplicateNameCausesNoGossipStorm(t *testing.T) {
	t.Parallel()
	for _, canReachHolder := range []bool{true, false} {
		w := newCluster(t, 20)
		holder := w.processes[10]
		profile := holder.self.Profile
		profile.Address = getTestProfile(20).Address
		w.startProcess(profile)
		w.isCut = func(from, to *process) bool { return !canReachHolder && from.self.Name == to.self.Name }
		w.runFor(time.Minute)
		if rate := w.measurePacketRate(time.Minute); rate > 7 {
			t.Errorf("%.2f packets per member and second, expected at most 7", rate)
		}
		if canReachHolder && w.getListingFraction(holder, stateAlive) < 20.0/21 {
			t.Error("the first process lost its name to the duplicate")
		}
		w.killProcess(holder)
		w.runUntil("the duplicate takes the name", 5*time.Second, w.isConverged)
	}
}

func TestDeadMemberIsListedForOneHourAndThenPurged(t *testing.T) {
	t.Parallel()
	w := newCluster(t, 3)
	dead := w.processes[2]
	w.killProcess(dead)
	w.runFor(50 * time.Minute)
	w.addProcess()
	w.runFor(11 * time.Minute)
	if fraction := w.getListingFraction(dead, stateDead); fraction != 1 {
		t.Errorf("fraction that lists the dead member after 61 minutes is %v, expected 1", fraction)
	}
	w.runFor(10 * time.Minute)
	if fraction := w.getListingFraction(dead, stateDead); fraction != 0 {
		t.Errorf("fraction that lists the dead member after 71 minutes is %v, expected 0", fraction)
	}
}

func TestProcessOnDeadMembersPortJoinsOnlyThroughSeeds(t *testing.T) {
	t.Parallel()
	w := newCluster(t, 10)
	for _, p := range w.processes {
		p.SetClusterID(event.ClusterID{1})
	}
	w.killProcess(w.processes[9])
	w.runFor(time.Second)
	unrelated := w.startProcess(getTestProfile(9))
	seeds := unrelated.seeds
	unrelated.seeds = nil
	w.runFor(20 * time.Second)
	if len(unrelated.byName) != 1 || len(w.processes[0].livePeers.members) != 8 {
		t.Fatal("a process without cluster ID and seeds joined the cluster")
	}
	unrelated.seeds = seeds
	w.runUntil("views converge", 2*time.Second, w.isConverged)
}
