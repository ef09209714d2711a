package client

import (
	"slices"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/service/chain"
)

func TestAppendsDoNotOvertakeAPredecessorOnAnotherSession(t *testing.T) {
	var stream appendStream
	enqueue := func() {
		stream.queue = append(stream.queue, &pendingAppend{position: chain.Position{Sequence: uint64(len(stream.queue))}})
	}
	expectSequences := func(current *session, expected ...uint64) {
		t.Helper()
		var sequences []uint64
		for sent := stream.takeWaitingAppend(current); sent != nil; sent = stream.takeWaitingAppend(current) {
			sent.copies.startCopy(&counters{}, true)
			sequences = append(sequences, sent.position.Sequence)
		}
		if !slices.Equal(sequences, expected) {
			t.Fatalf("the appends %v were taken, expected %v", sequences, expected)
		}
	}
	abandon := func(index int) {
		stream.queue[index].copies.recordResult(1, Receipt{}, errSessionReplaced, true)
		stream.applyResult(stream.queue[index], false)
	}
	replaced, replacement := &session{}, &session{}
	enqueue()
	enqueue()
	expectSequences(replaced, 0, 1)
	enqueue()
	expectSequences(replacement)
	abandon(0)
	expectSequences(replacement, 0)
	abandon(1)
	expectSequences(replacement, 1, 2)
}

func TestNewestCallIsSentOnlyWhileTheOldestWouldBeAbandoned(t *testing.T) {
	for _, test := range []struct {
		oldestAge, abandonmentAge time.Duration
		expectsNewest             bool
	}{
		{time.Hour, 0, false},
		{400 * time.Millisecond, time.Second, false},
		{600 * time.Millisecond, time.Second, true},
		{1900 * time.Millisecond, time.Second, true},
		{2100 * time.Millisecond, time.Second, false},
	} {
		now, s := time.Now(), sender{abandonmentAge: test.abandonmentAge}
		oldest, newest := &appendStream{startTime: now.Add(-test.oldestAge)}, &appendStream{startTime: now}
		oldest.moveTo(&s.readyCalls)
		newest.moveTo(&s.readyCalls)
		if isNewest := s.selectStreamLocked(now) == newest; isNewest != test.expectsNewest {
			t.Errorf("%+v: isNewest is %t", test, isNewest)
		}
	}
}

func TestWindowShrinksOnAbandonmentAndRecovers(t *testing.T) {
	const attemptBytes, unconfirmedBytes = 1000, 100_000
	window := sendWindow{maxWindowBytes}
	expectBytes := func(expected int64) {
		t.Helper()
		if window.byteCount != expected {
			t.Fatalf("the window has %d bytes, expected %d", window.byteCount, expected)
		}
	}
	window.recordReceipt(attemptBytes, 0, time.Second)
	expectBytes(maxWindowBytes)
	window.recordAbandonment(attemptBytes, unconfirmedBytes)
	expectBytes(unconfirmedBytes - attemptBytes)
	window.recordReceipt(attemptBytes, time.Millisecond, time.Second)
	expectBytes(unconfirmedBytes)
	window.recordReceipt(attemptBytes, 500*time.Millisecond, time.Second)
	expectBytes(unconfirmedBytes + attemptBytes/8)
	window.recordAbandonment(attemptBytes, 0)
	expectBytes(minWindowBytes)
}
