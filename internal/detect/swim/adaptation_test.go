package swim

import (
	"slices"
	"testing"
	"time"
)

// measureProbeDelay silences a member just after a heartbeat, and returns how long it takes until
// an observer probes it.
func measureProbeDelay(t *testing.T, maxJitter time.Duration) time.Duration {
	w := newCluster(t, 20)
	w.maxJitter = maxJitter
	w.runFor(time.Minute)
	target := w.processes[10]
	w.runFor(target.nextTick.Sub(w.now))
	w.silenceProcess(target)
	w.runFor(maxJitter + time.Millisecond)
	observer := w.byAddress[target.observers[0].Address]
	// Other members' suspicion reports would start a probe too.
	w.isCut = func(_, to *process) bool { return to == observer }
	w.mayListDead = func(_, _ *process) bool { return true }
	observer.probes = nil
	start := observer.findSubject(target.self.Name).silenceStart
	w.runUntil("the observer probes", 3*time.Second, func() bool {
		observer.tickCount = 0 // This postpones the random probes.
		return slices.ContainsFunc(observer.probes, func(p *probe) bool { return p.target.Name == target.self.Name && p.cause == reasonHeartbeatsStopped })
	})
	return w.now.Sub(start)
}

func TestPhiDecidesWhenASilenceStartsAProbe(t *testing.T) {
	t.Parallel()
	quiet, jittery := measureProbeDelay(t, time.Millisecond), measureProbeDelay(t, 500*time.Millisecond)
	if quiet > 1300*time.Millisecond || jittery < 1500*time.Millisecond {
		t.Errorf("the probe starts after %v on a quiet network and %v on a jittery one, expected at most 1.3 s and at least 1.5 s", quiet, jittery)
	}
}

// measureSampleDuration returns how long a member awaits its sample when every other member is silent.
func measureSampleDuration(t *testing.T, maxJitter time.Duration) time.Duration {
	w := newCluster(t, 20)
	w.maxJitter = maxJitter
	w.runFor(2 * time.Minute)
	observer := slices.MaxFunc(w.processes, func(a, b *process) int { return len(a.subjects) - len(b.subjects) })
	w.isCut = func(_, to *process) bool { return to == observer }
	w.mayListDead = func(_, _ *process) bool { return true }
	w.runUntil("a sample is taken", 5*time.Second, func() bool { return observer.fullProbe.stage == stageSample })
	start := observer.fullProbe.startedAt
	w.runUntil("a census runs", 2*time.Second, func() bool { return observer.fullProbe.stage == stageFullProbe })
	return observer.fullProbe.startedAt.Sub(start)
}

func TestPhiDecidesHowLongASampleIsAwaited(t *testing.T) {
	t.Parallel()
	quiet, jittery := measureSampleDuration(t, time.Millisecond), measureSampleDuration(t, 200*time.Millisecond)
	if quiet > 250*time.Millisecond || jittery < 400*time.Millisecond {
		t.Errorf("a sample lasts %v on a quiet network and %v on a jittery one, expected at most 250 ms and at least 400 ms", quiet, jittery)
	}
}
