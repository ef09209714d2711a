package forward

import (
	"slices"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/problem"
)

func TestFailoverResendsInOrderAtTheAnnouncement(t *testing.T) {
	h := newConnectedHarness(t)
	h.submitAppends("w", "x", "y")
	h.answerCopy(h.requireSends("a", "w", "x", "y")[0], "")
	h.Disconnect(h.now, "a")
	h.Submit(h.now, makeAppend("z"), h.now.Add(time.Second), "z")
	h.advanceTime(100 * time.Millisecond)
	h.announceView("b", makeView(2, "c"))
	h.requireSends("")
	h.announceView("c", makeView(2, "c"))
	h.requireSends("c", "x", "y", "z")

	h.connectVoter("a", makeView(1, "a"))
	h.announceView("b", makeView(9, ""))
	h.requireSends("")
	if leadership := h.GetLeadership(); leadership != makeView(2, "c").Leadership {
		t.Errorf("leadership after an old leader's and a candidate's announcements is %+v, expected c in term 2", leadership)
	}
}

func TestNewConnectionAndNewTermOfTheSameLeaderResend(t *testing.T) {
	h := newConnectedHarness(t)
	h.submitAppends("x", "y")
	h.connectVoter("a", makeView(1, "a"))
	h.announceView("a", makeView(2, "a"))
	h.requireSends("a", "x", "y", "x", "y", "x", "y")
}

func TestIdleMemberSendsNothing(t *testing.T) {
	h := newConnectedHarness(t)
	for range 60 {
		h.advanceTime(AnnouncementInterval)
		h.announceView("a", makeView(1, "a"))
	}
	if len(h.pings) > 0 {
		t.Errorf("pinged %v, expected no pings", h.pings)
	}
}

func TestLeaderPauseCausesNoResendOrRedial(t *testing.T) {
	for idleTime := time.Duration(0); idleTime <= AnnouncementInterval; idleTime += 50 * time.Millisecond {
		h := newConnectedHarness(t)
		h.advanceTime(idleTime)
		delete(h.pingAnswers, "a")
		h.submitAppends("x")
		h.advanceTime(1100 * time.Millisecond)
		h.answerCopy(h.requireSends("a", "x")[0], "")
		h.requireResult("x", "")
		if len(h.redials) > 0 || len(h.pings) > len(voterNames) {
			t.Errorf("after %v idle: redials %v and pings %v, expected only one ping of each voter", idleTime, h.redials, h.pings)
		}
	}
}

func TestOwnPauseCausesNoRedialOrRefusal(t *testing.T) {
	h := newConnectedHarness(t)
	clear(h.pingAnswers)
	h.advanceTime(idlePingDelay)
	h.now = h.now.Add(time.Minute)
	h.advanceTime(10 * time.Millisecond)
	h.submitAppends("x")
	h.requireSends("a", "x")
	if len(h.redials) > 0 {
		t.Errorf("redialled %v, expected none", h.redials)
	}
}

func TestCutLinkUsesAnIntermediaryUntilItHeals(t *testing.T) {
	h := newConnectedHarness(t)
	delete(h.pingAnswers, "a")
	h.submitAppends("x")
	h.requireSends("a", "x")
	h.advanceTime(1500 * time.Millisecond)
	indirect := h.requireSends("b", "x")[0]
	if !indirect.Request.IsIndirect || !slices.Equal(h.redials, []string{"a"}) || h.GetLeadership() != makeView(1, "a").Leadership {
		t.Fatalf("request %+v, redials %v, leadership %+v; expected an indirect route and a redial of a", indirect.Request, h.redials, h.GetLeadership())
	}
	h.SubmitForPeer(h.now, Operation{Kind: KindConfirmCommit}, h.now.Add(time.Second), "peer")
	h.answerCopy(indirect, problem.NotLeader)
	h.requireResult("peer", problem.NotLeader)
	h.requireSends("c", "x")
	h.connectVoter("a", makeView(1, "a"))
	if h.requireSends("a", "x")[0].Request.IsIndirect {
		t.Error("the copy for the leader is marked indirect")
	}
}

func TestNewAppendsAreRefusedAfterAboutThreeSecondsWithoutQuorum(t *testing.T) {
	faults := map[string]func(h *harness){
		"start-up":       func(h *harness) { *h = *newHarness(h.t, Config{}) },
		"idle partition": func(h *harness) { clear(h.pingAnswers) },
		"majority killed": func(h *harness) {
			h.Disconnect(h.now, "a")
			h.Disconnect(h.now, "b")
			h.announceView("c", makeView(1, ""))
		},
		"leader resigned": func(h *harness) {
			h.advanceTime(time.Second)
			h.announceView("a", makeView(1, ""))
		},
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			h := newConnectedHarness(t)
			injectFault(h)
			h.advanceTime(2900*time.Millisecond - h.now.Sub(0))
			h.submitAppends("held")
			h.advanceTime(200 * time.Millisecond)
			h.submitAppends("refused")
			h.requirePending("held")
			h.requireResult("refused", problem.NoQuorum)
			if h.GetLeadership().HasQuorum {
				t.Error("HasQuorum is true, expected false")
			}
			h.connectVoter("b", makeView(2, "b"))
			h.submitAppends("accepted")
			h.requireSends("b", "held", "accepted")
		})
	}
}
