package slowgateway

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
)

const (
	tickInterval = 50 * time.Millisecond
	lateDelay    = 300 * time.Millisecond
)

// model is a leader that announces to a twentieth of its gateways in each tick.
type model struct {
	Detector
	now     clock.Instant
	random  *rand.Rand
	members []*modelGateway
	// probeCount counts all probes, and maxSlowCount is the most gateways that were slow at once.
	probeCount, maxSlowCount int
	isOverloaded             bool
}

type modelGateway struct {
	*Gateway
	verdict HealthStatus
	// echoAt is when the echo of verdict.Latest arrives, or clock.Never.
	echoAt clock.Instant
}

func newModel(seed uint64, gatewayCount int) *model {
	m := &model{random: rand.New(rand.NewPCG(seed, 0))}
	for range gatewayCount {
		m.members = append(m.members, &modelGateway{Gateway: m.AddGateway(), echoAt: clock.Never})
	}
	m.runFor(4*time.Second+time.Duration(seed%40)*tickInterval, delayFirst(0, 0))
	return m
}

func delayFirst(count int, delay time.Duration) func(index int) time.Duration {
	return func(index int) time.Duration {
		if index < count {
			return delay
		}
		return 0
	}
}

func (m *model) runFor(duration time.Duration, getDelay func(index int) time.Duration) {
	for end := m.now.Add(duration); m.now < end; m.now = m.now.Add(tickInterval) {
		if m.isOverloaded {
			m.ObserveOverload(m.now)
		}
		for index, member := range m.members {
			if member.echoAt <= m.now {
				m.ObserveEcho(member.echoAt, member.Gateway, member.verdict.Latest.SentAt)
				member.echoAt = clock.Never
			}
			if probe, isDue := m.TakeProbe(m.now, member.Gateway, int(m.now.Sub(0)/tickInterval)%20 == index*7%20); isDue {
				member.verdict.ObserveProbe(m.now, probe, member.Zone != "")
				member.echoAt = m.now.Add(time.Millisecond + time.Duration(m.random.Int64N(2e6)) + getDelay(index))
				m.probeCount++
			}
		}
		m.maxSlowCount = max(m.maxSlowCount, m.countSlow())
	}
}

func (m *model) countSlow() (count int) {
	for _, member := range m.members {
		if member.verdict.GetEvidence(m.now) != "" {
			count++
		}
	}
	return count
}

func TestLateMinorityIsSlowUntilItRecovers(t *testing.T) {
	for gatewayCount, lateCount := range map[int]int{2: 1, 3: 1, 60: 20} {
		for seed := range uint64(40) {
			m := newModel(seed, gatewayCount)
			m.runFor(5500*time.Millisecond, delayFirst(lateCount, lateDelay))
			for second := range 20 {
				if second == 10 {
					m.ForgetSamples() // A new leader.
				}
				if m.countSlow() != lateCount || m.members[0].verdict.GetEvidence(m.now) == "" {
					t.Fatalf("seed %d: %d of %d gateways are slow after %d s, expected %d", seed, m.countSlow(), gatewayCount, second, lateCount)
				}
				m.runFor(time.Second, delayFirst(lateCount, lateDelay))
			}
			if m.runFor(11*time.Second, delayFirst(0, 0)); m.countSlow() > 0 {
				t.Fatalf("seed %d: %d gateways are slow 11 s after the fault, expected none", seed, m.countSlow())
			}
		}
	}
}

func TestCommonOrBriefDelayMakesNoGatewaySlow(t *testing.T) {
	for name, runFault := range map[string]func(m *model){
		"late leader":      func(m *model) { m.runFor(time.Minute, delayFirst(len(m.members), lateDelay)) },
		"very late leader": func(m *model) { m.runFor(time.Minute, delayFirst(len(m.members), 2*time.Second)) },
		"late majority":    func(m *model) { m.runFor(time.Minute, delayFirst(len(m.members)/2+1, lateDelay)) },
		"overload": func(m *model) {
			m.isOverloaded = true
			m.runFor(time.Minute, delayFirst(1, lateDelay))
		},
		"one pause": func(m *model) {
			resumeAt := m.now.Add(5 * time.Second)
			m.runFor(time.Minute, func(index int) time.Duration { return delayFirst(1, max(resumeAt.Sub(m.now), 0))(index) })
		},
		"1% loss": func(m *model) {
			m.runFor(time.Minute, func(int) time.Duration { return delayFirst(2, 200*time.Millisecond)(m.random.IntN(100)) })
		},
	} {
		for _, gatewayCount := range []int{1, 2, 3, 60} {
			for seed := range uint64(40) {
				m := newModel(seed, gatewayCount)
				if runFault(m); m.maxSlowCount > 0 {
					t.Fatalf("%s, seed %d: %d of %d gateways were slow, expected none", name, seed, m.maxSlowCount, gatewayCount)
				}
			}
		}
	}
}

func TestAtMostHalfOfTheGatewaysAreSlowWhileTheFaultMoves(t *testing.T) {
	for seed := range uint64(40) {
		m := newModel(seed, 10)
		for first := 0; first < 40; first += 4 {
			m.runFor(6*time.Second, func(index int) time.Duration { return delayFirst(4, lateDelay)((index + first) % 10) })
		}
		if m.maxSlowCount != 5 {
			t.Fatalf("seed %d: up to %d of 10 gateways were slow, expected 5", seed, m.maxSlowCount)
		}
	}
}

func TestLastGatewayIsNotSlow(t *testing.T) {
	m := newModel(0, 2)
	m.runFor(10*time.Second, delayFirst(1, lateDelay))
	m.RemoveGateway(m.members[1].Gateway)
	m.members = m.members[:1]
	if m.runFor(VerdictDuration, delayFirst(1, lateDelay)); m.maxSlowCount != 1 || m.countSlow() != 0 {
		t.Errorf("%d gateways were slow and %d are, expected 1 and 0", m.maxSlowCount, m.countSlow())
	}
}

func TestHealthyGatewayIsProbedWithEverySecondAnnouncement(t *testing.T) {
	m := newModel(0, 600)
	m.probeCount = 0
	if m.runFor(10*time.Second, delayFirst(0, 0)); m.probeCount != 600*5 {
		t.Errorf("%d probes were sent in 10 s, expected %d", m.probeCount, 600*5)
	}
}

func TestGatewayIsComparedWithItsOwnZone(t *testing.T) {
	const distance = 140 * time.Millisecond
	m := newModel(1, 9)
	for _, member := range m.members[:3] {
		member.Zone = "distant"
	}
	if m.runFor(30*time.Second, delayFirst(3, distance)); m.maxSlowCount != 0 {
		t.Fatalf("%d gateways of a distant zone were slow, expected 0", m.maxSlowCount)
	}
	m.runFor(15*time.Second, func(index int) time.Duration {
		return delayFirst(3, distance)(index) + delayFirst(1, 4*distance)(index)
	})
	if m.countSlow() != 1 || m.members[0].verdict.GetEvidence(m.now) == "" {
		t.Fatalf("%d gateways are slow, expected only the one that is later than its zone", m.countSlow())
	}
}

func TestSteadyDistanceWithoutZonesIsNoFault(t *testing.T) {
	for distance, expectedCount := range map[time.Duration]int{140 * time.Millisecond: 0, 220 * time.Millisecond: 0, lateDelay: 2} {
		m := newModel(1, 5)
		for _, member := range m.members {
			member.verdict.ObserveLeader(m.now, "leader in another region")
		}
		m.ForgetSamples()
		if m.runFor(30*time.Second, delayFirst(2, distance)); m.maxSlowCount != expectedCount {
			t.Errorf("%d gateways at a distance of %v were slow, expected %d", m.maxSlowCount, distance, expectedCount)
		}
		if m.runFor(10*time.Second, delayFirst(2, distance+lateDelay)); m.countSlow() != 2 {
			t.Errorf("%d gateways at a distance of %v are slow after a further delay, expected 2", m.countSlow(), distance)
		}
	}
}
