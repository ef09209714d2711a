package swim

import (
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/service"
)

type datagramRule = func(from, to *process) (delay time.Duration, lossRate float64)

func applyToDatagrams(isAffected func(from, to *process) bool, delay time.Duration, lossRate float64) datagramRule {
	return func(from, to *process) (time.Duration, float64) {
		if isAffected(from, to) {
			return delay, lossRate
		}
		return 0, 0
	}
}

func dropDatagrams(isAffected func(from, to *process) bool) datagramRule {
	return applyToDatagrams(isAffected, 0, 1)
}

// requireNoOtherReports runs for duration, and fails the test if any member but expected, which may be nil, is reported.
func (w *network) requireNoOtherReports(duration time.Duration, expected *process) {
	w.t.Helper()
	for end := w.now.Add(duration); w.now < end; w.runFor(tickInterval / 2) {
		for _, p := range w.processes {
			for _, stored := range p.reports.reports {
				if expected == nil || stored.subject != expected.self.Name {
					w.t.Fatalf("at %v, %s holds the report %+v", w.now.Sub(0), p.self.Name, stored.report)
				}
			}
		}
	}
}

func TestImpairedMemberIsNamedUntilItRecovers(t *testing.T) {
	t.Parallel()
	const targetIndex = 10
	isFromTarget := func(from, _ *process) bool { return from.index == targetIndex }
	isToTarget := func(_, to *process) bool { return to.index == targetIndex }
	involvesTarget := func(from, to *process) bool { return isFromTarget(from, to) || isToTarget(from, to) }
	for name, test := range map[string]struct {
		rule        datagramRule
		cause       service.ImpairmentCause
		timeout     time.Duration
		holderCount int
	}{
		"sends 50 ms late":     {applyToDatagrams(isFromTarget, 50*time.Millisecond, 0), service.ImpairmentLate, 12 * time.Second, 30},
		"receives 500 ms late": {applyToDatagrams(isToTarget, 500*time.Millisecond, 0), service.ImpairmentLate, 12 * time.Second, 30},
		"loses 20% each way":   {applyToDatagrams(involvesTarget, 0, 0.2), service.ImpairmentLossy, time.Minute, 30},
		"runs half the time":   {nil, service.ImpairmentStarved, 30 * time.Second, 30},
		"UDP is blocked":       {dropDatagrams(involvesTarget), service.ImpairmentUDPBlocked, 10 * time.Second, 30},
		"cannot send UDP":      {dropDatagrams(isFromTarget), service.ImpairmentUDPBlocked, 10 * time.Second, 30},
		"cannot receive UDP":   {dropDatagrams(isToTarget), service.ImpairmentUDPBlocked, 10 * time.Second, 30},
	} {
		t.Run(name, func(t *testing.T) {
			w := newCluster(t, 30)
			target := w.processes[targetIndex]
			w.runFor(10 * time.Second)
			if w.adjustDatagram = test.rule; test.rule == nil {
				for start := time.Duration(0); start < test.timeout; start += 730 * time.Millisecond {
					w.scheduleEvent(start, func() { w.pauseProcess(target, 365*time.Millisecond) })
				}
			}
			w.runUntilReported(test.timeout, target, test.cause, test.holderCount)
			if impairments := target.ListImpairments(target.self.Name); len(impairments) == 0 {
				t.Error("the member has no report about itself")
			} else {
				t.Log(impairments)
			}
			w.requireNoOtherReports(time.Minute, target)
			w.adjustDatagram = nil
			w.runUntilReported(30*time.Second, target, test.cause, 0)
			w.runFor(10 * time.Second)
			w.checkIdle()
		})
	}
}

func TestSharedFaultOrOneBadLinkNamesNobody(t *testing.T) {
	t.Parallel()
	isAny := func(_, _ *process) bool { return true }
	isOneLink := func(from, to *process) bool { return from.index == 10 && to.index == 11 }
	for name, rule := range map[string]datagramRule{
		"all are late":  applyToDatagrams(isAny, 100*time.Millisecond, 0),
		"all lose 5%":   applyToDatagrams(isAny, 0, 0.05),
		"one late link": applyToDatagrams(isOneLink, 200*time.Millisecond, 0),
		"one cut link":  dropDatagrams(isOneLink),
	} {
		t.Run(name, func(t *testing.T) {
			w := newCluster(t, 60)
			w.runFor(30 * time.Second)
			w.adjustDatagram = rule
			w.requireNoOtherReports(2*time.Minute, nil)
		})
	}
}

func TestMemberWithoutUDPIsDeclaredDeadWhenTCPFailsToo(t *testing.T) {
	t.Parallel()
	w := newCluster(t, 30)
	target := w.processes[10]
	w.adjustDatagram = dropDatagrams(func(from, to *process) bool { return from == target || to == target })
	w.runFor(time.Minute)
	if w.suspicionCount > 0 {
		t.Errorf("suspicion count is %d, expected 0", w.suspicionCount)
	}
	w.silenceProcess(target)
	w.mayListDead = func(_, listed *process) bool { return listed == target }
	w.runUntilListed(5*time.Second+tcpProbeDelay, 1, stateDead, target)
}

func TestSuspectThatAnswersOverTCPRefutes(t *testing.T) {
	t.Parallel()
	w := newCluster(t, 30)
	target := w.processes[10]
	w.adjustDatagram = dropDatagrams(func(from, to *process) bool { return from == target || to == target })
	w.pauseProcess(target, 2600*time.Millisecond)
	w.runFor(30 * time.Second)
	if w.suspicionCount == 0 {
		t.Error("suspicion count is 0, expected the pause to cause accusations")
	}
	w.runUntil("views converge", 10*time.Second, w.isConverged)
}
