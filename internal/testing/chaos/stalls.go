package chaos

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/testing/chaos/stall"
)

const (
	// figureLongestStall is the longest time in which one CPU did not run a thread that was due.
	figureLongestStall = "longest_machine_stall_ms"
	// figureJustifiedElections is the part of figureElections that followed a stall of the machine.
	figureJustifiedElections = "elections_after_machine_stall"

	// A leader that is silent for 150 ms is rightly replaced, and so is one that is 20 ms late for 2 s.
	// The stalls within evidenceDuration before an election justify it if they total minRecentStall on one CPU.
	evidenceDuration = 3 * time.Second
	minRecentStall   = 100 * time.Millisecond
	// A pause of 200 ms counts against a leader for two minutes. The monitor can miss the first 20 ms of a stall.
	minRememberedStall     = 180 * time.Millisecond
	rememberedStallTimeout = 2 * time.Minute
)

func startStallMonitor(r *run) (err error) {
	if r.stallMonitor, err = stall.StartMonitor(); err == nil {
		r.addCleanup(r.stallMonitor.Stop)
	}
	return err
}

// justifiesElection reports whether the machine had made the leader slow or silent at electionTime, without a fault of the scenario.
func justifiesElection(stalls stall.Stalls, electionTime time.Time) bool {
	return stalls.SumWorstCPU(electionTime.Add(-evidenceDuration), electionTime) >= minRecentStall ||
		stalls.FindLongest(electionTime.Add(-rememberedStallTimeout), electionTime) >= minRememberedStall
}

// countJustifiedElections returns the rise of the term in measured that stalls justify. The times of leaders count from loadStart.
func countJustifiedElections(leaders []LeaderChange, stalls stall.Stalls, loadStart time.Time, measured window) (count Figure) {
	for index := 1; index < len(leaders); index++ {
		elapsed := time.Duration(leaders[index].StartSeconds * float64(time.Second))
		if measured.start < elapsed && elapsed <= measured.end && justifiesElection(stalls, loadStart.Add(elapsed)) {
			count += Figure(leaders[index].Term - leaders[index-1].Term)
		}
	}
	return count
}

// expectUnlessStalled runs an expectation about the cause of an election. It may fail if the machine has added a cause.
func expectUnlessStalled(expectation step) step {
	return func(r *run) error {
		start := time.Now()
		err := expectation(r)
		if err == nil || r.ctx.Err() != nil {
			return err
		}
		stalls := r.stallMonitor.ListStalls()
		// The election of an outcome comes at most evidenceDuration after the start of its expectation.
		for at := start.Add(evidenceDuration); r.getElapsed(clock.FromTime(at)) > 0; at = at.Add(-evidenceDuration / 2) {
			if justifiesElection(stalls, at) {
				r.logf("ignore after a stall of the machine: %v", err)
				return nil
			}
		}
		return err
	}
}
