package admission

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/write/block"
)

type testAppend struct {
	entry  Entry[*testAppend]
	sender SenderID
	number int
	flight Flight
}

// testMember is a Queue whose appends the test answers. All of their latency is transit.
type testMember struct {
	Queue[*testAppend]
	now           clock.Instant
	addedCount    int
	sent, refused []*testAppend
}

func (m *testMember) dispatchAppends() {
	for m.HasNext() {
		if decided, decision := m.TakeNext(m.now); decision == Send {
			decided.flight, m.sent = m.Window.AddBytes(m.now, decided.entry.byteCount), append(m.sent, decided)
		} else {
			m.Remove(&decided.entry)
			m.refused = append(m.refused, decided)
		}
	}
}

// addAppends returns the last one.
func (m *testMember) addAppends(sender SenderID, count, byteCount int) (added *testAppend) {
	for range count {
		m.addedCount++
		added = &testAppend{sender: sender, number: m.addedCount}
		m.Add(m.now, &added.entry, added, Request{Sender: sender, Client: sender / 2, ByteCount: byteCount, Deadline: m.now.Add(modelTimeout)})
		m.dispatchAppends()
	}
	return added
}

func (m *testMember) answerAppend(sentIndex int) {
	answered := m.sent[sentIndex]
	copy(m.sent[1:], m.sent[:sentIndex])
	m.sent = m.sent[1:]
	m.Window.ReleaseBytes(answered.entry.byteCount)
	m.Window.ObserveDelivery(m.now, answered.flight, m.now.Sub(answered.flight.SentAt))
	m.ObserveReply(m.now)
	m.Remove(&answered.entry)
	m.dispatchAppends()
}

func (m *testMember) advanceTime(duration time.Duration) { m.now = m.now.Add(duration) }

func TestFloodDelaysAndRefusesOnlyItsSender(t *testing.T) {
	const flooder, other, answeredPerStep = 1, 2, 100
	member := new(testMember)
	for range 2000 {
		member.addAppends(flooder, 3*answeredPerStep, modelAppendBytes)
		added := member.addAppends(other, 1, modelAppendBytes)
		member.advanceTime(time.Millisecond)
		for range answeredPerStep {
			member.answerAppend(0)
		}
		if added.entry.IsQueued() || len(member.sent) > defaultSenderWindowBytes/modelAppendBytes+answeredPerStep {
			t.Fatalf("at %s, another sender's append is queued, or follows %d in flight", member.now.Sub(0), len(member.sent))
		}
	}
	if len(member.refused) == 0 || slices.ContainsFunc(member.refused, func(refused *testAppend) bool { return refused.sender == other }) {
		t.Errorf("%d appends were refused, expected some, and only the flooder's", len(member.refused))
	}
}

// The leader lowers no credit, because the queue is in front of the leader.
func TestOverloadedConnectionKeepsItsQueueShort(t *testing.T) {
	const answeredPerStep = 20
	member := new(testMember)
	for range 10_000 {
		member.addAppends(0, 5*answeredPerStep, modelAppendBytes)
		member.advanceTime(time.Millisecond)
		for range answeredPerStep {
			member.answerAppend(0)
		}
	}
	if delay := time.Duration(len(member.sent)/answeredPerStep) * time.Millisecond; delay > 2*targetDelay || len(member.refused) == 0 {
		t.Errorf("the appends in flight take %s to answer, and %d were refused", delay, len(member.refused))
	}
}

func TestParkedAppendsBlockNeitherOthersNorTheirPredecessor(t *testing.T) {
	member := new(testMember)
	deferred := member.addAppends(1, 1, 2*defaultSenderWindowBytes)
	member.Window.inFlightBytes = 0
	predecessor := member.addAppends(1, 1, 1)
	if !predecessor.entry.IsQueued() || member.addAppends(2, 1, 1).entry.IsQueued() {
		t.Fatal("expected only the sender with a full window to wait")
	}
	member.Park(&deferred.entry)
	if member.dispatchAppends(); predecessor.entry.IsQueued() {
		t.Error("an append is queued behind one that is parked")
	}
}

func TestSendersOfLargeAndSmallAppendsGetEqualBytes(t *testing.T) {
	member := new(testMember)
	member.Window.inFlightBytes = maxCreditBytes
	member.addAppends(1, 10, 100*modelAppendBytes)
	member.addAppends(2, 1000, modelAppendBytes)
	var sentBytes [3]int
	for member.Window.inFlightBytes = 0; member.HasNext(); {
		sent, _ := member.TakeNext(0)
		if sentBytes[sent.sender] += sent.entry.byteCount; max(sentBytes[1]-sentBytes[2], sentBytes[2]-sentBytes[1]) > 100*modelAppendBytes {
			t.Fatalf("the senders have sent %v bytes", sentBytes[1:])
		}
	}
}

func TestRandomInputsKeepEachSendersOrderAndLeaveNoState(t *testing.T) {
	for seed := range uint64(50) {
		member, random := new(testMember), rand.New(rand.NewPCG(seed, 0))
		var added []*testAppend
		for range 500 {
			switch choice := random.IntN(10); {
			case choice < 5 || len(added) == 0:
				added = append(added, member.addAppends(SenderID(random.IntN(4)), 1, 1<<random.IntN(22)))
			case choice < 7 && len(member.sent) > 0:
				member.answerAppend(random.IntN(len(member.sent)))
			case choice == 7:
				member.Remove(&added[random.IntN(len(added))].entry)
				member.dispatchAppends()
			default:
				member.advanceTime(time.Duration(random.Int64N(int64(targetDelay))))
			}
			lastNumbers := map[SenderID]int{}
			for _, sent := range member.sent {
				if sent.number < lastNumbers[sent.sender] {
					t.Fatalf("seed %d: append %d was sent after %d", seed, sent.number, lastNumbers[sent.sender])
				}
				lastNumbers[sent.sender] = sent.number
			}
		}
		for _, current := range added {
			member.Remove(&current.entry)
		}
		if member.queuedCount != 0 || member.sendableBytes != 0 || len(member.senders.byID)+member.turns.Len() > 0 {
			t.Fatalf("seed %d: the empty queue is %+v", seed, member.Queue)
		}
	}
}

func TestShrinkingQueueRefusesOnlyAppendsWithoutAStatedTimeout(t *testing.T) {
	for attemptNumber, expected := range []Decision{Refuse, Send} {
		var queue Queue[int]
		var entries [20]Entry[int]
		for i := range entries {
			queue.Add(0, &entries[i], i, Request{ByteCount: 1, AttemptNumber: uint32(attemptNumber), Deadline: clock.Instant(modelTimeout)})
		}
		var decision Decision
		for now := clock.Instant(0); now.Sub(0) <= time.Second; now = now.Add(100 * time.Millisecond) {
			queue.ObserveReply(now)
			_, decision = queue.TakeNext(now)
		}
		if decision != expected {
			t.Errorf("attempt %d got decision %d after 1s, expected %d", attemptNumber, decision, expected)
		}
	}
}

func TestBacklogOfALimitedSenderIsNotSendable(t *testing.T) {
	member := new(testMember)
	member.Window.SetCredit(block.Credit{ByteCount: 4000})
	member.addAppends(2, 100, 1000)
	for sender := range SenderID(3) {
		added := new(testAppend)
		member.Add(member.now, &added.entry, added, Request{Sender: 10 + sender, ByteCount: 1000, Deadline: member.now.Add(modelTimeout)})
	}
	if actual := member.GetSendableBytes(); actual != 3000 {
		t.Errorf("GetSendableBytes returned %d, expected the 3000 bytes of the senders with credit", actual)
	}
}
