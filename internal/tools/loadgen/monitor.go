package loadgen

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/clientproto"
	"github.com/quorlog/quorlog/internal/tools/checker"
)

// watchVoter records the leaders that one voter reports, and makes the dialer follow the voters that move.
func (g *Generator) watchVoter(address string) {
	source := &session{dialer: g.dialer, addresses: []string{address}, timeout: readTimeout}
	defer source.close()
	for isActive := true; isActive; isActive = notify.Sleep(g.ctx, statusInterval) {
		var status service.Status
		if source.fetchDocument(g.ctx, clientproto.KindStatus, &status) == nil && status.Leader != nil {
			g.addLeadership(checker.Leadership{Time: clock.Now(), Term: status.Term, Leader: *status.Leader})
			g.recordAssignments(status.Assignments)
		} else if status.State == service.StateRecovering {
			source.close() // The process may have lost its slot.
		}
	}
}

func (g *Generator) recordAssignments(stated service.VoterAssignments) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if len(g.assignments) == 0 {
		g.firstAssignments = stated
	}
	g.assignments = g.assignments.Merge(stated)
	for slot, first := range g.firstAssignments {
		g.dialer.currentAddresses.Store(first.Address, g.assignments[slot].Address)
	}
}

func (g *Generator) addLeadership(observed checker.Leadership) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	index, isKnown := slices.BinarySearchFunc(g.leaderships, observed, func(a, b checker.Leadership) int {
		return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.Leader, b.Leader))
	})
	if !isKnown {
		g.leaderships = slices.Insert(g.leaderships, index, observed)
	}
}

// ListLeaderships returns the first observation of each leadership so far, in order of term.
func (g *Generator) ListLeaderships() []checker.Leadership {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return slices.Clone(g.leaderships)
}

// printProgress describes the appends that completed in each second, until ctx ends.
func (g *Generator) printProgress(ctx context.Context) {
	printedCounts := make([]int, len(g.shards))
	for elapsed := time.Second; notify.Sleep(ctx, g.startTime.Add(elapsed).Sub(clock.Now())); elapsed += time.Second {
		var recent checker.List[sample]
		openCount, failedCount := 0, 0
		for i, s := range g.shards {
			s.mutex.Lock()
			recent.AddList(&s.samples, printedCounts[i])
			printedCounts[i] = s.samples.Len()
			openCount, failedCount = openCount+s.openCount, failedCount+s.failedCount
			s.mutex.Unlock()
		}
		latencies := make([]time.Duration, 0, recent.Len())
		for current := range recent.All() {
			if current.isAcknowledged() {
				latencies = append(latencies, current.latency)
			}
		}
		latency, leadership := summarizeLatencies(latencies), findLeadership(g.ListLeaderships(), clock.Now())
		fmt.Fprintf(g.config.Progress, "%4.0fs %8d acknowledged  p50 %-9v p99 %-9v max %-9v %d pending  %d failed  leader %q, term %d\n",
			elapsed.Seconds(), len(latencies), latency.P50, latency.P99, latency.Max, openCount, failedCount, leadership.Leader, leadership.Term)
	}
}

// findLeadership returns the leadership with the highest term that was known at instant.
func findLeadership(leaderships []checker.Leadership, instant clock.Instant) checker.Leadership {
	for _, leadership := range slices.Backward(leaderships) {
		if leadership.Time <= instant {
			return leadership
		}
	}
	return checker.Leadership{}
}
