package forward

import (
	"slices"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/write/block"
)

// testPeer is the block.Sender of another member.
type testPeer struct {
	runs []block.Run
	last block.Reply
}

func (p *testPeer) QueueReply(reply *block.Reply) {
	p.runs, p.last = append(p.runs, reply.Runs...), *reply
}

func (*testPeer) FlushReplies() {}

// submitPeerBlock submits appends with the IDs from 100, and the given timeouts.
func (h *harness) submitPeerBlock(gateway string, timeouts ...time.Duration) *testPeer {
	peer, received := new(testPeer), &block.Block{FirstID: 100}
	for index, timeout := range timeouts {
		received.Entries = append(received.Entries, makeEntry("xyz"[index:index+1], 0, 100))
		received.Entries[index].Append.Timeout = timeout
	}
	h.SubmitPeerBlock(h.now, gateway, received, peer)
	h.collectEffects()
	return peer
}

func TestRelayPassesOnAWholeTaggedRunAndTheLeadersStatements(t *testing.T) {
	h := newConnectedHarness(t)
	h.setCredit(1)
	h.submitAppends("own")
	peer := h.submitPeerBlock("gateway", time.Millisecond, time.Second, time.Second)
	sends := h.requireSends("a", "own", "x", "y", "z")[1:]
	if origin := sends[2].entry.Origin; origin != (block.Origin{Gateway: "gateway", ID: 102}) {
		t.Errorf("the origin is %+v, expected ID 102 of the gateway", origin)
	}
	h.advanceTime(30 * time.Millisecond)
	h.answerRun(block.Run{Outcome: block.Deferred}, sends[2])
	h.residence = 20 * time.Millisecond
	h.answerRun(block.Run{Offset: 7, Tag: block.Tag{1}}, sends...)
	expected := []block.Run{{FirstID: 102, Count: 1, Outcome: block.Deferred}, {FirstID: 100, Count: 3, Offset: 7, Tag: block.Tag{1}}}
	if peer.runs[0].Problem.Code != problem.OutcomeUnknown || !slices.Equal(peer.runs[1:], expected) {
		t.Errorf("the gateway got %+v, expected an unknown outcome and %+v", peer.runs, expected)
	}
	if peer.last.Credit != h.credit || peer.last.Residence != h.residence {
		t.Errorf("the last reply is %+v, expected the leader's credit and residence", peer.last)
	}
}

func TestRelayRefusesNoAppendWhoseEarlierCopyMayCommit(t *testing.T) {
	h := newConnectedHarness(t)
	peer := h.submitPeerBlock("gateway", time.Second)
	h.requireSends("a", "x")
	h.announceView("b", makeView(2, "b"))
	h.answerCopy(h.requireSends("b", "x")[0], problem.Overloaded)
	if h.advanceTime(time.Second); len(peer.runs) != 1 || peer.runs[0].Problem.Code != problem.OutcomeUnknown {
		t.Errorf("the gateway got %+v, expected one unknown outcome", peer.runs)
	}
}

// Another voter would combine the IDs of a tagged run differently.
func TestAppendOfAPeerGoesOnlyToTheLeaderItself(t *testing.T) {
	h := newConnectedHarness(t)
	h.Disconnect(h.now, "a")
	h.advanceTime(indirectDelay)
	relayed, indirect := h.submitPeerBlock("gateway", time.Second), h.submitPeerBlock("", time.Second)
	h.requireSends("")
	if h.AnswerPing(0).HasRoute || len(relayed.runs) > 0 || indirect.runs[0].Problem.Code != problem.NotLeader {
		t.Errorf("the relayed append got %+v and the indirect one %+v, expected nothing and not_leader", relayed.runs, indirect.runs)
	}
	h.connectVoter("a", makeView(1, "a"))
	h.requireSends("a", "x")
}

func TestRelayHasShorterStepsThanAGatewayWithItsRate(t *testing.T) {
	const gap = 500 * time.Microsecond
	h := newConnectedHarness(t)
	h.fitLatency("a", 9*time.Millisecond)
	for range 3 * arrivalInterval / gap {
		h.now = h.now.Add(gap)
		h.submitPeerBlock("gateway", time.Minute)
	}
	if interval := h.GetStepInterval(); interval != maxRelayStepInterval {
		t.Errorf("the interval is %s, expected %s", interval, maxRelayStepInterval)
	}
}
