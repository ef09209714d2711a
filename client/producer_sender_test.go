package client

import (
	"slices"
	"testing"

	"github.com/quorlog/quorlog/internal/base/service/chain"
)

func TestAppendsDoNotOvertakeAPredecessorOnAnotherSession(t *testing.T) {
	p := &Producer{client: &Client{servers: &serverSet{}}}
	enqueue := func() {
		p.queue = append(p.queue, &pendingAppend{position: chain.Position{Sequence: uint64(len(p.queue))}})
	}
	expectSequences := func(current *session, expected ...uint64) []appendCopy {
		t.Helper()
		taken := p.takeWaitingAppends(current)
		var sequences []uint64
		for _, sent := range taken {
			sequences = append(sequences, sent.position.Sequence)
		}
		if !slices.Equal(sequences, expected) {
			t.Fatalf("the appends %v were taken, expected %v", sequences, expected)
		}
		return taken
	}
	replaced, replacement := &session{}, &session{}
	enqueue()
	enqueue()
	sent := expectSequences(replaced, 0, 1)
	enqueue()
	expectSequences(replacement)
	p.recordResult(sent[0], Receipt{}, errSessionReplaced, true)
	expectSequences(replacement, 0)
	p.recordResult(sent[1], Receipt{}, errSessionReplaced, true)
	expectSequences(replacement, 1, 2)
}
