package swim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/service"
)

// countReportHolders counts the running processes that list target with an impairment of cause.
func (w *network) countReportHolders(target *process, cause service.ImpairmentCause) (count int) {
	for _, p := range w.listRunning() {
		if slices.ContainsFunc(p.ListImpairments(target.self.Name), func(i service.Impairment) bool { return i.Cause == cause }) {
			count++
		}
	}
	return count
}

func (w *network) runUntilReported(timeout time.Duration, target *process, cause service.ImpairmentCause, holderCount int) {
	w.t.Helper()
	w.runUntil("the holders of the report "+string(cause)+" are as expected", timeout, func() bool { return w.countReportHolders(target, cause) == holderCount })
}

func (w *network) reportSlow(reporter, target *process, evidence string) {
	w.deliverInput(reporter, func() { reporter.ReportImpairment(w.now, target.self.Name, service.ImpairmentSlow, evidence) })
}

func TestReportLastsUntilItIsWithdrawnOrAProcessEnds(t *testing.T) {
	t.Parallel()
	w := newCluster(t, 60)
	reporter, target := w.processes[10], w.processes[11]
	w.reportSlow(reporter, target, "line\n"+strings.Repeat("é", maxEvidenceBytes))
	w.runUntilReported(time.Second, target, service.ImpairmentSlow, 60)
	w.addProcess()
	w.runFor(2 * reportLifetime)
	w.runUntilReported(0, target, service.ImpairmentSlow, 61)
	w.checkIdle()
	w.reportSlow(reporter, target, "")
	w.runUntilReported(time.Second, target, service.ImpairmentSlow, 0)

	w.reportSlow(reporter, target, "before the restart")
	w.runUntilReported(time.Second, target, service.ImpairmentSlow, 61)
	w.killProcess(target)
	w.mayListDead = func(_, listed *process) bool { return listed.isKilled || listed.self.Name == target.self.Name }
	target = w.startProcess(target.self.Profile)
	w.runUntil("views converge", 2*time.Second, w.isConverged)
	w.runUntilReported(0, target, service.ImpairmentSlow, 0)

	w.reportSlow(reporter, target, "after the restart")
	w.runUntilReported(time.Second, target, service.ImpairmentSlow, 61)
	w.killProcess(reporter)
	w.runUntilReported(reportLifetime+2*tickInterval, target, service.ImpairmentSlow, 0)
}
