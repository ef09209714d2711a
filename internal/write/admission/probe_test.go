package admission

import (
	"slices"
	"strconv"
	"testing"
	"time"
)

// addDependentAppend adds the only append of a new sender, whose predecessor is the append that was added before it.
func (m *testMember) addDependentAppend(predecessorNumber int) *testAppend {
	m.addedCount++
	added := &testAppend{sender: SenderID(m.addedCount), number: m.addedCount}
	m.Add(m.now, &added.entry, added, Request{Sender: added.sender, ByteCount: 1, RequestID: strconv.Itoa(added.number), After: strconv.Itoa(predecessorNumber)})
	m.dispatchAppends()
	return added
}

func (m *testMember) replyToAppend(answered *testAppend, reply Reply) {
	m.sent = slices.DeleteFunc(m.sent, func(sent *testAppend) bool { return sent == answered })
	m.ObserveReply(m.now, &answered.entry, reply)
	m.Remove(&answered.entry)
	m.dispatchAppends()
}

// From 2 s on the held appends expire, which advances the window at the rate of the arrivals.
func TestStreamOfHeldAppendsDelaysNoOtherSender(t *testing.T) {
	const interval, timeoutSteps = 25 * time.Millisecond, 80
	member, predecessorNumber := new(testMember), -1
	var held []*testAppend
	var other *testAppend
	for step := range 5 * timeoutSteps {
		held = append(held, member.addDependentAppend(predecessorNumber))
		if predecessorNumber = member.addedCount; step >= timeoutSteps {
			member.replyToAppend(held[step-timeoutSteps], Reply{})
		}
		switch member.advanceTime(interval); step % 40 {
		case 20:
			other = member.addDependentAppend(0)
		case 32:
			if !slices.Contains(member.sent, other) {
				t.Fatalf("at %s, an append with a stored predecessor is not sent after %s", member.now.Sub(0), 12*interval)
			}
			member.replyToAppend(other, Reply{IsNewlyStored: true})
		}
	}
}

func TestOnlyAnUnmarkedReplyToAProbeFreesTheWindowWithoutStoring(t *testing.T) {
	for _, reply := range []Reply{{}, {IsDuplicate: true}, {IsMarked: true}} {
		member := new(testMember)
		held := member.addAppends(1, 1, 1)
		member.advanceTime(3 * targetDelay)
		member.addAppends(2, 100, 1)
		if member.replyToAppend(member.sent[1], reply); (held.entry.stage == stageHeld) == reply.IsMarked || (member.queuedCount > 0) != reply.IsMarked {
			t.Errorf("after the reply %+v, the first append has stage %d, and %d are queued", reply, held.entry.stage, member.queuedCount)
		}
	}
}

func TestProbeIsALoneAppendAndNotTheStartOfABacklog(t *testing.T) {
	member := new(testMember)
	member.addAppends(1, 1, congestedBytes)
	member.addAppends(2, 100, 1)
	lone := member.addAppends(3, 1, 1)
	if member.advanceTime(targetDelay); len(member.sent) != 2 || member.sent[1] != lone {
		t.Errorf("%d appends are sent, expected the held one and that of sender 3", len(member.sent))
	}
}
