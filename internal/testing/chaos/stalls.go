package chaos

import (
	"context"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/server/member"
	"github.com/quorlog/quorlog/internal/testing/chaos/stall"
)

const (
	// figureLongestStall is the longest time in which one CPU did not run a thread that was due.
	figureLongestStall = "longest_machine_stall_ms"
	// figureJustifiedElections is the part of figureElections that followed a stall of the machine.
	figureJustifiedElections = "elections_after_machine_stall"

	// A leader that is silent for 150 ms is rightly replaced, and so is one that is 20 ms late for 2 s. Within evidenceDuration before
	// an election, either stalls of minRecentStall on one CPU justify it, or a mean wait of the leader's threads for a CPU of minCPUWait.
	evidenceDuration = 3 * time.Second
	minRecentStall   = 100 * time.Millisecond
	minCPUWait       = 300 * time.Microsecond // It is 40 to 80 µs on idle CPUs.
	cpuWaitInterval  = 250 * time.Millisecond
	// A pause of 200 ms counts against a leader for two minutes. The monitor can miss the first 20 ms of a stall.
	minRememberedStall     = 180 * time.Millisecond
	rememberedStallTimeout = 2 * time.Minute
)

// machineRecord says when the machine did not run the voters.
type machineRecord struct {
	listStalls func() stall.Stalls
	mutex      sync.Mutex
	cpuWaits   map[string]*stall.CPUWaits
}

func startMachineRecord(r *run) error {
	monitor, err := stall.StartMonitor()
	if err != nil {
		return err
	}
	r.addCleanup(monitor.Stop)
	r.machine = &machineRecord{listStalls: monitor.ListStalls, cpuWaits: map[string]*stall.CPUWaits{}}
	// A leader that waits for a CPU because of the scenario's own overload must stay.
	if r.scenario.overloadsCluster {
		return nil
	}
	for _, name := range sortedVoterNames {
		r.machine.cpuWaits[name] = &stall.CPUWaits{}
	}
	stopSampling := member.StartComponent(func(ctx context.Context) {
		for ticks := time.Tick(cpuWaitInterval); notify.Wait(ctx, ticks); {
			r.machine.mutex.Lock()
			for name, waits := range r.machine.cpuWaits {
				waits.SampleProcess(r.cluster.GetMember(name).PID)
			}
			r.machine.mutex.Unlock()
		}
	})
	r.addCleanup(func() error { stopSampling(); return nil })
	return nil
}

// justifiesElection reports whether the machine had made leader slow or silent at electionTime, without a fault of the scenario.
func (m *machineRecord) justifiesElection(leader string, electionTime time.Time) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	stalls, start := m.listStalls(), electionTime.Add(-evidenceDuration)
	return stalls.SumWorstCPU(start, electionTime) >= minRecentStall ||
		stalls.FindLongest(electionTime.Add(-rememberedStallTimeout), electionTime) >= minRememberedStall ||
		m.cpuWaits[leader] != nil && m.cpuWaits[leader].ComputeMeanWait(start, electionTime) >= minCPUWait
}

// countJustifiedElections returns the rise of the term in measured that the machine justifies. The times of leaders count from loadStart.
func (m *machineRecord) countJustifiedElections(leaders []LeaderChange, loadStart time.Time, measured window) (count Figure) {
	for index := 1; index < len(leaders); index++ {
		previous, elapsed := leaders[index-1], time.Duration(leaders[index].StartSeconds*float64(time.Second))
		if measured.start < elapsed && elapsed <= measured.end && m.justifiesElection(previous.Leader, loadStart.Add(elapsed)) {
			count += Figure(leaders[index].Term - previous.Term)
		}
	}
	return count
}

// expectUnlessStalled runs an expectation about the cause of voter A's replacement. It may fail if the machine has added a cause.
func expectUnlessStalled(expectation step) step {
	return func(r *run) error {
		start := time.Now()
		err := expectation(r)
		if err == nil || r.ctx.Err() != nil {
			return err
		}
		// The election of an outcome comes at most evidenceDuration after the start of its expectation.
		for at := start.Add(evidenceDuration); r.getElapsed(clock.FromTime(at)) > 0; at = at.Add(-evidenceDuration / 2) {
			if r.machine.justifiesElection(r.voterNames[0], at) {
				r.logf("ignore after a stall of the machine: %v", err)
				return nil
			}
		}
		return err
	}
}
