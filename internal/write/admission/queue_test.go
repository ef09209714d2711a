package admission

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
)

type testAppend struct {
	entry  Entry[*testAppend]
	sender SenderID
	number int
}

// testMember is a Queue whose appends the test answers.
type testMember struct {
	Queue[*testAppend]
	now           clock.Instant
	addedCount    int
	sent, refused []*testAppend
}

func (m *testMember) dispatchAppends() {
	m.Dispatch(m.now, func(decided *testAppend, decision Decision) {
		if decision == Send {
			m.sent = append(m.sent, decided)
		} else {
			m.refused = append(m.refused, decided)
		}
	})
}

// addAppends returns the last one.
func (m *testMember) addAppends(sender SenderID, count, byteCount int) (added *testAppend) {
	for range count {
		m.addedCount++
		added = &testAppend{sender: sender, number: m.addedCount}
		m.Add(m.now, &added.entry, added, Request{Sender: sender, ByteCount: byteCount, AttemptNumber: 1})
		m.dispatchAppends()
	}
	return added
}

func (m *testMember) answerAppend(sentIndex int) {
	answered := m.sent[sentIndex]
	copy(m.sent[1:], m.sent[:sentIndex])
	m.sent = m.sent[1:]
	m.ObserveReply(m.now, &answered.entry, Reply{IsNewlyStored: true})
	m.Remove(&answered.entry)
	m.dispatchAppends()
}

func (m *testMember) advanceTime(duration time.Duration) {
	end := m.now.Add(duration)
	for m.GetDeadline() <= end {
		m.now = m.GetDeadline()
		m.dispatchAppends()
	}
	m.now = end
}

func TestFloodDelaysAndRefusesOnlyItsSender(t *testing.T) {
	const flooder, other, answeredPerStep = 1, 2, 100
	member := new(testMember)
	for range 2000 {
		member.addAppends(flooder, 3*answeredPerStep, modelAppendBytes)
		if member.addAppends(other, 1, modelAppendBytes).entry.IsQueued() || len(member.sent) > defaultSenderWindowBytes/modelAppendBytes+answeredPerStep {
			t.Fatalf("at %s, another sender's append is queued, or follows %d in flight", member.now.Sub(0), len(member.sent))
		}
		for member.advanceTime(time.Millisecond); member.addedCount-len(member.refused)-len(member.sent)-member.queuedCount < int(member.now.Sub(0).Milliseconds())*answeredPerStep; {
			member.answerAppend(0)
		}
	}
	if len(member.refused) == 0 || slices.ContainsFunc(member.refused, func(refused *testAppend) bool { return refused.sender == other }) {
		t.Errorf("%d appends were refused, expected some, and only the flooder's", len(member.refused))
	}
}

// No reply is marked, because the queue is in front of the leader.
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
	if delay := time.Duration(len(member.sent)/answeredPerStep) * time.Millisecond; delay > 600*time.Millisecond || len(member.refused) == 0 {
		t.Errorf("the appends in flight take %s to answer, and %d were refused", delay, len(member.refused))
	}
}

func TestHeldAppendsBlockNeitherOthersNorTheirPredecessor(t *testing.T) {
	const holder, other = 1, 2
	for _, sender := range []SenderID{holder, other} {
		member := new(testMember)
		member.addAppends(holder, 1, 2*congestedBytes)
		member.advanceTime(2 * targetDelay)
		if member.addAppends(sender, 1, 1).entry.IsQueued() {
			t.Fatalf("the first append of sender %d is queued", sender)
		}
		if member.answerAppend(1); member.addAppends(sender, 100, 1).entry.IsQueued() {
			t.Errorf("the appends of sender %d are queued behind one that was overtaken", sender)
		}
	}
}

func TestResentBacklogsOccupyNoWindowUntilAnAppendIsNew(t *testing.T) {
	const senderCount, appendBytes = 10, 1 << 10
	member := new(testMember)
	for range 1000 {
		for sender := range SenderID(senderCount) {
			member.addAppends(1+sender, 1, appendBytes)
		}
	}
	for _, answered := range member.sent[:minResendCount*senderCount] {
		member.ObserveReply(member.now, &answered.entry, Reply{IsDuplicate: true, IsMarked: true})
		member.Remove(&answered.entry)
	}
	member.sent = member.sent[minResendCount*senderCount:]
	if member.dispatchAppends(); member.queuedCount > 0 || member.window.inFlightBytes > 0 {
		t.Fatalf("%d resends are queued and %d bytes in flight, expected 0", member.queuedCount, member.window.inFlightBytes)
	}
	member.answerAppend(0)
	if member.addAppends(1, 1, appendBytes); member.window.inFlightBytes != appendBytes {
		t.Errorf("after a new append, %d bytes are in flight, expected %d", member.window.inFlightBytes, appendBytes)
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
				if sent.sender != 0 && sent.number < lastNumbers[sent.sender] {
					t.Fatalf("seed %d: append %d was sent after %d", seed, sent.number, lastNumbers[sent.sender])
				}
				lastNumbers[sent.sender] = sent.number
			}
		}
		for _, current := range added {
			member.Remove(&current.entry)
		}
		if member.queuedCount != 0 || member.window.inFlightBytes != 0 || member.window.surplusBytes != 0 || len(member.senders.byID)+len(member.blockedSenders) > 0 || member.waiting.last != nil || member.inFlight.last != nil {
			t.Fatalf("seed %d: the empty queue is %+v", seed, member.Queue)
		}
	}
}
