package feedplan

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
)

// linkModel is one FIFO bottleneck in virtual time, with a receiver that always has requests.
type linkModel struct {
	bytesPerSecond float64
	roundTrip      time.Duration
	// meanJitter is an exponential scheduling delay in each exchange.
	meanJitter              time.Duration
	isCommitSlow, wasQueued bool
	minWindowBytes          int

	pacer         *Pacer
	now, idleTime clock.Instant
	inFlight      []modelTransfer
}

type modelTransfer struct {
	Transfer
	endTime clock.Instant
}

// runFor returns the link's utilization and the 99th percentile over time of its queue.
func (m *linkModel) runFor(duration time.Duration) (utilization float64, queueingDelay time.Duration) {
	random := rand.New(rand.NewPCG(1, 2))
	serialization := time.Duration(targetRangeBytes / m.bytesPerSecond * 1e9)
	var delays []time.Duration
	for endTime := m.now.Add(duration); m.now < endTime; m.now = m.now.Add(50 * time.Microsecond) {
		m.inFlight = slices.DeleteFunc(m.inFlight, func(transfer modelTransfer) bool {
			if transfer.endTime <= m.now {
				m.pacer.ObserveTransfer(m.now, transfer.Transfer)
				m.pacer.Release(ChunkBytes)
				utilization += serialization.Seconds() / duration.Seconds()
			}
			return transfer.endTime <= m.now
		})
		m.idleTime = max(m.idleTime, m.now)
		if isAdmitted, _ := m.pacer.Admit(m.now, ChunkBytes); isAdmitted {
			roundTrip := m.roundTrip + m.idleTime.Sub(m.now) + time.Duration(random.ExpFloat64()*float64(m.meanJitter))
			transfer := Transfer{ByteCount: targetRangeBytes, RoundTrip: roundTrip, Duration: roundTrip + serialization, WasQueued: m.wasQueued, IsCommitSlow: m.isCommitSlow, MinWindowBytes: m.minWindowBytes}
			m.idleTime = m.idleTime.Add(serialization)
			m.inFlight = append(m.inFlight, modelTransfer{transfer, m.now.Add(transfer.Duration)})
		}
		delays = append(delays, m.idleTime.Sub(m.now))
	}
	slices.Sort(delays)
	return utilization, delays[len(delays)*99/100]
}

func TestPacerFillsLinkWithShortQueue(t *testing.T) {
	for _, link := range []linkModel{
		{bytesPerSecond: 125e6, roundTrip: 200 * time.Microsecond},
		{bytesPerSecond: 300e6, roundTrip: 100 * time.Microsecond},
		{bytesPerSecond: 300e6, roundTrip: 3 * time.Millisecond},
		{bytesPerSecond: 300e6, roundTrip: 100 * time.Microsecond, meanJitter: 2 * time.Millisecond},
		{bytesPerSecond: 1250e6, roundTrip: 3 * time.Millisecond},
	} {
		link.pacer = NewPacer(32 << 20)
		utilization, delay := link.runFor(5 * time.Second)
		t.Logf("%.0f MB/s, round trip %s, jitter %s: utilization %.2f, queue %s", link.bytesPerSecond/1e6, link.roundTrip, link.meanJitter, utilization, delay)
		if utilization < 0.7 || delay > 5*time.Millisecond {
			t.Error("expected a utilization of at least 0.7 and a queue of at most 5ms")
		}
	}
}

func TestPacerYieldsToCommitsAndRecovers(t *testing.T) {
	link := linkModel{bytesPerSecond: 300e6, roundTrip: 100 * time.Microsecond, isCommitSlow: true, pacer: NewPacer(32 << 20)}
	if utilization, _ := link.runFor(5 * time.Second); utilization < 0.05 || utilization > 0.2 || !link.pacer.IsTrafficNegligible(link.now) {
		t.Fatalf("the utilization is %.2f while commits are slow", utilization)
	}
	// The path also becomes longer, which must not count as a queue indefinitely.
	link.isCommitSlow, link.roundTrip = false, 5*time.Millisecond
	if utilization, _ := link.runFor(5 * time.Second); utilization < 0.7 || link.pacer.IsTrafficNegligible(link.now) {
		t.Fatalf("the utilization is %.2f after commits have recovered", utilization)
	}
}

func TestPacerFillsLinkWhoseJitterExceedsTheTargetDelay(t *testing.T) {
	link := linkModel{bytesPerSecond: 125e6, roundTrip: 3 * time.Millisecond, meanJitter: 6 * time.Millisecond, pacer: NewPacer(32 << 20)}
	utilization, delay := link.runFor(20 * time.Second)
	t.Logf("utilization %.2f, queue %s", utilization, delay)
	if utilization < 0.7 || delay > 2*link.meanJitter {
		t.Error("expected a utilization of at least 0.7 and a queue of at most twice the jitter")
	}
}

func TestCatchUpYieldsOnlyToOneReplyInFlight(t *testing.T) {
	link := linkModel{bytesPerSecond: 100e6, roundTrip: time.Millisecond, isCommitSlow: true, minWindowBytes: PriorityCatchUp.GetMinSendWindow(), pacer: NewPacer(32 << 20)}
	if utilization, _ := link.runFor(5 * time.Second); utilization < 0.7 || len(link.inFlight) > 1 {
		t.Errorf("the utilization is %.2f, with %d replies in flight", utilization, len(link.inFlight))
	}
}

func TestStarvedCatchUpDoesNotYield(t *testing.T) {
	link := linkModel{bytesPerSecond: 300e6, roundTrip: time.Millisecond, isCommitSlow: true, minWindowBytes: PriorityStarved.GetMinSendWindow(), pacer: NewPacer(32 << 20)}
	if utilization, delay := link.runFor(5 * time.Second); utilization < 0.7 || delay > 5*time.Millisecond {
		t.Errorf("the utilization is %.2f and the queue %s", utilization, delay)
	}
}

func TestBriefYieldDoesNotRestartBaselineSampling(t *testing.T) {
	link := linkModel{bytesPerSecond: 300e6, roundTrip: 100 * time.Microsecond, isCommitSlow: true, pacer: NewPacer(32 << 20)}
	link.runFor(time.Second)
	requireEqual(t, link.pacer.windowBytes, MinWindowBytes)
	requireEqual(t, link.pacer.IsTrafficNegligible(link.now), false)
}

func TestReceiverKeepsFewRequestsAtABusySource(t *testing.T) {
	link := linkModel{bytesPerSecond: 1250e6, roundTrip: 60 * time.Millisecond, wasQueued: true, pacer: NewPacer(32 << 20)}
	if link.runFor(5 * time.Second); len(link.inFlight) > 1 {
		t.Errorf("%d requests are in flight, expected 1", len(link.inFlight))
	}
}

func TestCommitsCloseOnlyAnUnusedWindow(t *testing.T) {
	link := linkModel{bytesPerSecond: 300e6, roundTrip: 3 * time.Millisecond, pacer: NewPacer(32 << 20)}
	link.runFor(time.Second)
	link.pacer.ObserveCommit(link.now)
	requireEqual(t, link.pacer.windowBytes > ChunkBytes, true)
	link.pacer.ObserveCommit(link.now.Add(inactivityDelay))
	requireEqual(t, link.pacer.windowBytes, restartWindowBytes)
}
