package raft

import "github.com/quorlog/quorlog/internal/base/event"

// Effects is the work that inputs left for the driver. Its parts may run concurrently: a
// message that depends on a write is created only after that write was reported as synced.
type Effects struct {
	Messages []Message
	// Replies go to the process that sent the message given to Step, which may not be the
	// process at that voter's known address.
	Replies []Message
	// Invitations go to their Address, which may not be the slot's.
	Invitations []Message
	Writes      []DiskWrite
	// Committed are the newly committed batches, in order. They may not be durable locally yet.
	Committed []event.Batch
	Notices   []Notice
}

// Notice records a decision about leadership, for operators.
type Notice struct {
	Kind NoticeKind
	// Term is this voter's term at the time.
	Term event.Term
	// Peer is the other voter concerned, or NoVoter.
	Peer VoterID
}

// NoticeKind names a decision.
type NoticeKind string

// The kinds of notice.
const (
	NoticeLeaderSilent       NoticeKind = "leader_silent"
	NoticeLeaderSuspected    NoticeKind = "leader_suspected"
	NoticeLeaderResigned     NoticeKind = "leader_resigned"
	NoticeSuccessorNamed     NoticeKind = "successor_named"
	NoticeLeaderRecognized   NoticeKind = "leader_recognized"
	NoticePreVoteStarted     NoticeKind = "pre_vote_started"
	NoticePreVoteGranted     NoticeKind = "pre_vote_granted"
	NoticeDeclinedLeaderLive NoticeKind = "pre_vote_declined_leader_alive"
	NoticeDeclinedLogBehind  NoticeKind = "pre_vote_declined_log_behind"
	NoticeCampaignStarted    NoticeKind = "campaign_started"
	NoticeVoteGranted        NoticeKind = "vote_granted"
	NoticeElected            NoticeKind = "elected"
	NoticeQuorumLost         NoticeKind = "quorum_lost"
	NoticeDiskStalled        NoticeKind = "disk_stalled"
	NoticeIneligible         NoticeKind = "unfit_to_lead"
	NoticeLeaderSlow         NoticeKind = "leader_slow"
	NoticePathsBlocked       NoticeKind = "paths_blocked"
	NoticeTransferred        NoticeKind = "transferred"
)

// TakeEffects returns the effects of all inputs since the last call. The slices are valid
// until the next input.
func (r *Replica) TakeEffects() Effects {
	taken := r.effects
	r.effects = Effects{
		Messages: taken.Messages[:0], Replies: taken.Replies[:0], Invitations: taken.Invitations[:0], Writes: taken.Writes[:0],
		Committed: taken.Committed[:0], Notices: taken.Notices[:0],
	}
	return taken
}

func (r *Replica) addNotice(kind NoticeKind, peer VoterID) {
	r.effects.Notices = append(r.effects.Notices, Notice{Kind: kind, Term: r.state.Term, Peer: peer})
}
