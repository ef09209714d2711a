package voter

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/consensus/raft"
)

func TestTakeoverIsRefusedOnceAfterItsQuestionChanged(t *testing.T) {
	const ordinary, origin, recovery = raft.WaitReasonTakeover, raft.WaitReasonUnprovenOrigin, raft.WaitReasonInterruptedRecovery
	for _, test := range []struct {
		asked     []raft.WaitReason
		current   raft.WaitReason
		isRefused bool
	}{
		{nil, origin, false},
		{[]raft.WaitReason{origin, origin}, origin, false},
		{[]raft.WaitReason{origin, raft.WaitReasonNameInUse}, ordinary, false},
		{[]raft.WaitReason{ordinary}, origin, true},
		{[]raft.WaitReason{ordinary, origin}, origin, true},
		{[]raft.WaitReason{ordinary, recovery}, recovery, true},
		{[]raft.WaitReason{recovery, origin}, origin, true},
	} {
		var questions takeoverQuestions
		for _, waitReason := range test.asked {
			questions.recordQuestion(waitReason)
		}
		if isRefused := questions.consumeChange(test.current); isRefused != test.isRefused {
			t.Errorf("after the questions %v, consumeChange(%v) = %v, expected %v", test.asked, test.current, isRefused, test.isRefused)
		}
		if questions.recordQuestion(test.current); questions.consumeChange(test.current) {
			t.Errorf("after the questions %v, a repeated takeover for %v is refused", test.asked, test.current)
		}
	}
}

func TestNotRestoredIsNotOfferedBesideADivergedPeer(t *testing.T) {
	for _, waitReason := range []raft.WaitReason{raft.WaitReasonUnprovenDisk, raft.WaitReasonUnansweredFence} {
		c := &consensus{names: []string{"a", "b", "c"}, mesh: &mesh{}}
		c.replica = raft.NewReplica(raft.Config{VoterCount: 3, Random: rand.New(rand.NewPCG(1, 1))}, 0, raft.DiskImage{})
		if found, _ := c.findRemedyLocked(waitReason); found.attestation != service.AttestNotRestored {
			t.Errorf("wait reason %v offers %q, expected %q", waitReason, found.attestation, service.AttestNotRestored)
		}
		route := &c.mesh.peers[1][laneControl]
		route.mismatch, route.mismatchAt = errDiverged, time.Now().Add(time.Hour)
		if found, _ := c.findRemedyLocked(waitReason); found.attestation != "" || !strings.Contains(found.text, "conflicts") {
			t.Errorf("beside a diverged peer, wait reason %v has the remedy %+v, expected the conflict and no attestation", waitReason, found)
		}
	}
}
