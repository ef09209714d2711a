package swim

import (
	"slices"
	"testing"
	"time"
)

// silenceThird returns a cluster of maxRaceProcesses whose last third has just gone silent.
func silenceThird(t *testing.T, prepare func(*process)) (w *network, failed []*process) {
	w = newCluster(t, maxRaceProcesses)
	for _, p := range w.processes {
		prepare(p)
	}
	w.runFor(5 * time.Second)
	w.mayListDead = func(_, listed *process) bool { return listed.isPaused }
	failed = slices.Clone(w.processes[2*maxRaceProcesses/3:])
	for _, p := range failed {
		w.silenceProcess(p)
	}
	return w, failed
}

// addDistinctPeer gives p a member list of its own, so that it can use no other member's result.
func addDistinctPeer(p *process) {
	p.addPeer(record{Profile: getTestProfile(maxRaceProcesses + p.index), state: stateLeft})
}

func TestFullProbeResultsSavePackets(t *testing.T) {
	t.Parallel()
	measureRate := func(prepare func(*process)) float64 {
		w, failed := silenceThird(t, prepare)
		rate := w.measurePacketRate(3 * time.Second)
		w.runUntilListed(2*time.Second, 1, stateDead, failed...)
		return rate
	}
	if shared, unshared := measureRate(func(*process) {}), measureRate(addDistinctPeer); shared > 0.8*unshared {
		t.Errorf("%.0f packets per member and second with results, expected at most 80%% of the %.0f without", shared, unshared)
	}
}

// A bitmap that was applied to another member list would spare failed members, and omit live ones.
func TestFullProbeIgnoresTheResultOfAnotherMemberList(t *testing.T) {
	t.Parallel()
	w, failed := silenceThird(t, addDistinctPeer)
	w.runUntilListed(5*time.Second, 1, stateDead, failed...)
}

func TestFullProbeOutlivesItsRequesters(t *testing.T) {
	t.Parallel()
	w, failed := silenceThird(t, func(*process) {})
	w.lossRate = 0.05
	w.runFor(1500 * time.Millisecond)
	requesters := slices.DeleteFunc(w.listRunning(), func(p *process) bool { return p.fullProbe.pingTarget != fullProbeRequest })
	if len(requesters) == 0 {
		t.Fatal("no member has requested a census")
	}
	for _, p := range requesters {
		w.silenceProcess(p)
	}
	w.runUntilListed(3500*time.Millisecond, 1, stateDead, failed...)
}

// A member may have answered the requesters after their last result that arrived.
func TestEverySilentMemberIsPingedAfterAStaleResult(t *testing.T) {
	t.Parallel()
	w, failed := silenceThird(t, func(*process) {})
	isRequester := func(p *process) bool { return p.fullProbe.pingTarget == fullProbeRequest }
	w.runUntil("a requester has sent its last result but one", 5*time.Second, func() bool {
		return slices.ContainsFunc(w.listRunning(), func(p *process) bool {
			return p.fullProbe.elapsedRounds >= fullProbeVerdictRounds-fullProbePingRounds+2
		})
	})
	survivors := slices.DeleteFunc(w.listRunning(), isRequester)
	for _, p := range w.listRunning() {
		if isRequester(p) {
			w.silenceProcess(p)
		}
	}
	pingedPairs := map[[2]*process]bool{}
	for _, p := range survivors {
		for _, s := range p.suspicions { // Its verdict is independent of the full probe.
			pingedPairs[[2]*process{p, w.byAddress[s.target.Address]}] = true
		}
	}
	w.isCut = func(from, to *process) bool {
		pingedPairs[[2]*process{from, to}] = true
		return false
	}
	w.mayListDead = func(observer, listed *process) bool {
		return pingedPairs[[2]*process{observer, listed}] || !slices.Contains(survivors, observer)
	}
	w.runUntilListed(2*time.Second, 1, stateDead, failed...)
}
