// Package electionlog records each voter's decisions about leadership, and merges the voters'
// records into episodes for operators.
package electionlog

import (
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/detect/failover"
)

// The kinds of event besides the notices of package raft.
const (
	kindLeaderHeardAgain raft.NoticeKind = "leader_heard_again"
	kindPauseTolerated   raft.NoticeKind = "pause_tolerated"
	kindFirstCommit      raft.NoticeKind = "first_commit"
)

// Recorder is the bounded election log of one voter. It is not safe for concurrent use.
type Recorder struct {
	voter          string
	getEvidence    func() failover.Evidence
	events, pauses []service.ElectionEvent

	// recognizedTerm is the last term that this process has led, or whose leader it has followed.
	recognizedTerm event.Term
	// heartbeatAt is clock.Never from a suspicion until the next heartbeat.
	heartbeatAt clock.Instant
	// commitTerm is 0 until this process sees a commit of recognizedTerm.
	commitTerm event.Term
	commitAt   clock.Instant
}

// NewRecorder returns an empty election log. getEvidence returns the voter's observation of the leader.
func NewRecorder(voter string, getEvidence func() failover.Evidence) *Recorder {
	return &Recorder{voter: voter, getEvidence: getEvidence, heartbeatAt: clock.Never}
}

// RecordNotice adds notice. peer is the name of notice.Peer.
func (r *Recorder) RecordNotice(notice raft.Notice, peer string) {
	added := r.newEvent(notice.Kind, notice.Term, peer)
	switch notice.Kind {
	case raft.NoticeLeaderSuspected, raft.NoticeLeaderSilent:
		added.Evidence, r.heartbeatAt = r.findEvidence(peer), clock.Never
	case raft.NoticeLeaderRecognized:
		if notice.Term == r.recognizedTerm {
			added.Kind = string(kindLeaderHeardAgain)
		}
		r.recognizedTerm = notice.Term
	case raft.NoticeElected:
		r.recognizedTerm = notice.Term
	}
	r.events = appendBounded(r.events, added, maxEventCount)
}

// RecordSlowLeader adds the raft.NoticeLeaderSlow of term, with its evidence.
func (r *Recorder) RecordSlowLeader(term event.Term, evidence service.SlowVoter) {
	added := r.newEvent(raft.NoticeLeaderSlow, term, evidence.Alternative)
	added.SlowLeader = &evidence
	r.events = appendBounded(r.events, added, maxEventCount)
}

// RecordHeartbeat adds the pause that a heartbeat ends, if any. Call it before the heartbeat
// resets the evidence.
func (r *Recorder) RecordHeartbeat(now clock.Instant, term event.Term, leader string) {
	isLate := now.Sub(r.heartbeatAt) >= minRecordedPause
	if r.heartbeatAt = now; !isLate {
		return
	}
	added := r.newEvent(kindPauseTolerated, term, leader)
	added.Evidence = r.findEvidence(leader)
	// A voter that was itself paused has sent no probes, or has subtracted its pause from the silence.
	if e := added.Evidence; e != nil && e.Kernel != string(failover.KernelUnknown) && e.SilenceMilliseconds >= minRecordedPause.Milliseconds() {
		r.pauses = appendBounded(r.pauses, added, maxPauseCount)
	}
}

// RecordCommit notes that a batch of batchTerm has committed while the voter is in currentTerm.
func (r *Recorder) RecordCommit(now clock.Instant, batchTerm, currentTerm event.Term) {
	// After a restart or a catch-up, a voter applies batches of earlier terms long after they committed.
	if batchTerm != r.recognizedTerm {
		return
	}
	if r.commitTerm != 0 && batchTerm > r.commitTerm && batchTerm == currentTerm {
		added := r.newEvent(kindFirstCommit, batchTerm, "")
		added.CommitGapMilliseconds = float64(now.Sub(r.commitAt).Microseconds()) / 1000
		r.events = appendBounded(r.events, added, maxEventCount)
	}
	r.commitTerm, r.commitAt = batchTerm, now
}

// ListEvents returns a copy of the election log.
func (r *Recorder) ListEvents() []service.ElectionEvent { return slices.Concat(r.events, r.pauses) }

func (r *Recorder) newEvent(kind raft.NoticeKind, term event.Term, peer string) service.ElectionEvent {
	return service.ElectionEvent{Time: time.Now().UTC(), Voter: r.voter, Term: term, Kind: string(kind), Peer: peer}
}

// findEvidence returns nil if leader is not being watched.
func (r *Recorder) findEvidence(leader string) *service.LeaderEvidence {
	evidence := r.getEvidence()
	if evidence.Leader != leader {
		return nil
	}
	return &service.LeaderEvidence{
		Reason: string(evidence.Reason), Phi: evidence.Phi, SilenceMilliseconds: evidence.SilenceMilliseconds,
		Kernel: string(evidence.Kernel), IsTimeoutRaised: evidence.IsTimeoutRaised,
	}
}

func appendBounded(events []service.ElectionEvent, added service.ElectionEvent, maxCount int) []service.ElectionEvent {
	return append(events[max(0, len(events)+1-maxCount):], added)
}
