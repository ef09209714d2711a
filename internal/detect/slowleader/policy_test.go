package slowleader

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/consensus/raft"
)

// harness connects policies in virtual time. Voter 0 leads.
type harness struct {
	now      clock.Instant
	policies []*Policy
	// getDelay returns the transit time of a probe.
	getDelay    func(probe *Probe) time.Duration
	leaderUsage CPUUsage
	inFlight    map[clock.Instant][]Probe
}

func newHarness(voterCount int, getDelay func(probe *Probe) time.Duration) *harness {
	h := &harness{getDelay: getDelay, inFlight: map[clock.Instant][]Probe{}}
	for id := range raft.VoterID(voterCount) {
		h.policies = append(h.policies, NewPolicy(id, voterCount, 0))
	}
	h.policies[0].SetLeading(true)
	return h
}

// runUntilDecision returns the leader's first decision within duration, or the zero value.
func (h *harness) runUntilDecision(duration time.Duration) Comparison {
	for end := h.now.Add(duration); h.now < end; {
		h.now = h.now.Add(raft.TickInterval)
		for _, probe := range h.inFlight[h.now] {
			h.policies[probe.To].Step(h.now, &probe)
		}
		delete(h.inFlight, h.now)
		if leader := h.policies[0]; leader.Tick(h.now, h.leaderUsage) {
			if decision := leader.Decide(func(raft.VoterID) bool { return true }); decision.Cause != "" {
				return decision
			}
		}
		for id, policy := range h.policies {
			if id > 0 {
				policy.Tick(h.now, CPUUsage{})
			}
			for _, probe := range policy.TakeProbes() {
				arrivalAt := h.now.Add(max(raft.TickInterval, h.getDelay(&probe).Round(raft.TickInterval)))
				h.inFlight[arrivalAt] = append(h.inFlight[arrivalAt], probe)
			}
		}
	}
	return Comparison{}
}

// delayLeaderTo delays what the leader sends to receivers by 50 ms.
func delayLeaderTo(receivers ...raft.VoterID) func(*Probe) time.Duration {
	return func(probe *Probe) time.Duration {
		if probe.From == 0 && slices.Contains(receivers, probe.To) {
			return 50 * time.Millisecond
		}
		return 0
	}
}

func TestEvidenceNeedsAMajorityOfAllVoters(t *testing.T) {
	for _, test := range []struct {
		voterCount    int
		receivers     []raft.VoterID
		expectedCause service.SlowCause
	}{{1, nil, ""}, {3, []raft.VoterID{1}, ""}, {3, []raft.VoterID{1, 2}, service.SlowDelay}, {5, []raft.VoterID{1, 2}, ""}, {5, []raft.VoterID{1, 2, 3}, service.SlowDelay}} {
		if decision := newHarness(test.voterCount, delayLeaderTo(test.receivers...)).runUntilDecision(5 * time.Second); decision.Cause != test.expectedCause {
			t.Errorf("the decision is %+v, expected %+v", decision, test)
		}
	}
}

// The mean round trips are equal in both runs, so no constant limit passes.
func TestJitterOfTheOtherVotersRaisesTheDelayLimit(t *testing.T) {
	for hasJitter, expectedCause := range map[bool]service.SlowCause{false: service.SlowDelay, true: ""} {
		random, leaderDelay := rand.New(rand.NewPCG(1, 1)), 10*time.Millisecond
		h := newHarness(5, func(probe *Probe) time.Duration {
			switch {
			case probe.From == 0:
				return leaderDelay
			case !hasJitter || probe.To == 0:
				return 10 * time.Millisecond
			case random.IntN(8) == 0:
				return 45 * time.Millisecond
			}
			return 5 * time.Millisecond
		})
		h.runUntilDecision(10 * time.Second)
		leaderDelay = 40 * time.Millisecond
		if decision := h.runUntilDecision(10 * time.Second); decision.Cause != expectedCause {
			t.Errorf("with hasJitter %t the decision is %+v, expected the cause %q", hasJitter, decision, expectedCause)
		}
	}
}

func TestCandidateThatFailsItsLoadTestIsPassedOver(t *testing.T) {
	for _, healthy := range []raft.VoterID{2, 4, raft.NoVoter} {
		h := newHarness(5, func(probe *Probe) time.Duration {
			if probe.PaddingBytes > 0 && probe.From != healthy {
				return 300 * time.Millisecond
			}
			return delayLeaderTo(1, 2, 3, 4)(probe)
		})
		decision := h.runUntilDecision(time.Minute)
		if _, waitReason := h.policies[0].FindWaitReason(); healthy == raft.NoVoter && (decision.Cause != "" || waitReason != WaitReasonNoSuccessor) {
			t.Errorf("the decision is %+v with wait reason %d, expected none and WaitReasonNoSuccessor", decision, waitReason)
		} else if healthy != raft.NoVoter && decision.Alternative != healthy {
			t.Errorf("the decision is %+v, expected the alternative %d", decision, healthy)
		}
	}
}

func TestLossThatAllVotersShareExplainsTheLeadersDelay(t *testing.T) {
	for otherLostCount, expectedCause := range map[uint64]service.SlowCause{5: "", 0: service.SlowDelay} {
		h := newHarness(5, delayLeaderTo(1, 2, 3, 4))
		for id, policy := range h.policies {
			counts := PacketCounts{SentCount: 100, LostCount: otherLostCount}
			if id == 0 {
				counts.LostCount = 5
			}
			for index := range lossIntervalCount * len(h.policies) {
				policy.ObservePackets(raft.VoterID(index%len(h.policies)), counts)
			}
		}
		if decision := h.runUntilDecision(10 * time.Second); decision.Cause != expectedCause {
			t.Errorf("with otherLostCount %d the decision is %+v, expected the cause %q", otherLostCount, decision, expectedCause)
		}
	}
}

func TestLeaderStaysWhileItsOwnWorkSaturatesItsCores(t *testing.T) {
	h := newHarness(5, delayLeaderTo(1, 2, 3, 4))
	h.leaderUsage = CPUUsage{Duration: 2 * raft.TickInterval, CoreCount: 2}
	decision := h.runUntilDecision(10 * time.Second)
	if _, waitReason := h.policies[0].FindWaitReason(); decision.Cause != "" || waitReason != WaitReasonCPUBound {
		t.Fatalf("the decision is %+v with wait reason %d, expected none and WaitReasonCPUBound", decision, waitReason)
	}
	h.leaderUsage.CoreCount = 8
	if decision := h.runUntilDecision(3 * time.Second); decision.Cause != service.SlowDelay {
		t.Errorf("with idle cores the decision is %+v, expected a transfer", decision)
	}
}

func TestOverloadedLeaderStaysUnlessItGetsLittleCPUTime(t *testing.T) {
	for usage, isStaying := range map[CPUUsage]bool{
		{Duration: raft.TickInterval, CoreCount: 2, IsOverloaded: true}: true,
		{Duration: raft.TickInterval, CoreCount: 2}:                     false,
		{Duration: raft.TickInterval, CoreCount: 8, IsOverloaded: true}: false,
	} {
		h := newHarness(5, delayLeaderTo(1, 2, 3, 4))
		h.leaderUsage = usage
		if decision := h.runUntilDecision(10 * time.Second); (decision.Cause == "") != isStaying {
			t.Errorf("with %+v the decision is %+v, expected isStaying %t", usage, decision, isStaying)
		}
	}
}

func TestHoldDownReachesEveryVoterAndEnds(t *testing.T) {
	h := newHarness(5, func(*Probe) time.Duration { return 100 * time.Millisecond })
	h.policies[1].StartHoldDown(1)
	for _, isHeldDown := range []bool{true, false} {
		h.runUntilDecision(HoldDownDuration/2 + time.Second)
		for id, policy := range h.policies {
			if holdDown := policy.GetHoldDown(); (holdDown > 0) != isHeldDown {
				t.Errorf("voter %d has a hold-down of %s at %s, expected isHeldDown %t", id, holdDown, h.now.Sub(0), isHeldDown)
			}
		}
	}
}

func FuzzDecodeProbe(f *testing.F) {
	var encoder wire.Encoder
	seed := Probe{IsUrgent: true, SentAt: 1, Echo: clock.Never, HoldDownTerm: 2, HoldDown: time.Minute, LoadTestID: 3, LoadTestBytesPerSecond: 4, LoadTestDelay: time.Millisecond}
	seed.Links[1] = Link{Delay: time.Second, Timeout: 2 * time.Second, PauseDuration: 3 * time.Second, Packets: PacketCounts{8, 2}, LossRatio: 0.25}
	seed.Encode(&encoder)
	seed.PaddingBytes = 2
	if decoded, err := DecodeProbe(append(encoder.Buffer, 0, 0)); err != nil || decoded != seed {
		f.Fatalf("decoded %+v with error %v, expected %+v", decoded, err, seed)
	}
	f.Add(encoder.Buffer)
	f.Fuzz(func(t *testing.T, payload []byte) {
		probe, err := DecodeProbe(payload)
		if err != nil {
			return
		}
		policy := NewPolicy(0, 3, 0)
		probe.From = 1
		policy.Step(1, &probe)
		policy.Tick(clock.Instant(raft.TickInterval), CPUUsage{})
		for _, sent := range policy.TakeProbes() {
			if sent.PaddingBytes < 0 || sent.PaddingBytes > MaxPaddingBytes || sent.HoldDown > HoldDownDuration {
				t.Errorf("probe %+v caused %+v, which exceeds a limit", probe, sent)
			}
		}
	})
}
