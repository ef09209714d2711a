package sim

// plantedBug removes one safety rule by replacing source text that occurs once in a file.
type plantedBug struct {
	name string
	// file is relative to the internal directory.
	file                  string
	original, replacement string
}

var plantedBugs = []plantedBug{
	{"follower-acknowledges-before-fsync", "raft/follower.go",
		"min(r.following.acceptedIndex, r.log.durableIndex)", "r.following.acceptedIndex"},
	{"leader-counts-itself-before-fsync", "raft/leader.go",
		"getQuorumValue(r, r.log.durableIndex,", "getQuorumValue(r, r.log.getLastIndex(),"},
	{"truncated-write-counts-as-durable", "raft/durability.go",
		"min(r.writes.pending[i].lastIndex, keptIndex)", "max(r.writes.pending[i].lastIndex, 0)"},
	{"earlier-term-commits-by-count", "raft/leader.go",
		" || index < r.leading.firstIndex", ""},
	{"follower-commits-unmatched-batches", "raft/follower.go",
		"min(message.Commit.Index, f.acceptedIndex)", "min(message.Commit.Index, r.log.getLastIndex())"},
	{"vote-leaves-before-it-is-durable", "raft/election.go",
		"= false, clock.Never", "= false, clock.Never; r.election.voteWritten = barrier(max(1, r.writes.synced)); r.releaseVote()"},
	{"vote-is-forgotten-at-restart", "raft/replica.go",
		"r.nonce = r.drawNonce()", "r.nonce, r.state.HasVoted = r.drawNonce(), false"},
	{"vote-compares-no-logs", "raft/election.go",
		"r.phase != PhaseVerified || message.Last.IsBehind(r.log.getLast()):", "r.phase != PhaseVerified:"},
	{"unverified-voter-votes", "raft/replica.go",
		"\tswitch message.Kind {\n\tcase KindPreVote:",
		"if message.Kind == KindPreVote || message.Kind == KindVote { defer func(phase Phase) { r.phase = phase; " +
			"for i := range r.effects.Writes { r.effects.Writes[i].IsVerified = phase == PhaseVerified } }(r.phase); r.phase = PhaseVerified }\n" +
			"switch message.Kind {\ncase KindPreVote:"},
	{"read-skips-the-quorum", "raft/summary.go",
		"= l.confirmedRound,", "= l.requestedRound,"},
	{"read-joins-a-sent-round", "raft/leader.go",
		"round = r.heartbeatRound + 1", "round = max(1, r.heartbeatRound)"},

	{"unverified-voter-writes-the-marker", "raft/durability.go",
		"r.phase == PhaseVerified && r.state.IsEstablished", "r.isFenced() && r.state.IsEstablished"},
	{"marker-is-always-trusted", "voterstore/freshness.go",
		"s.isMarkerCovered(s.marker.current)", "true, error(nil)"},
	{"disk-without-marker-is-trusted", "raft/replica.go",
		"case image.Freshness == FreshnessProven &&", "case image.Freshness != FreshnessLost && !r.state.HasLostData &&"},
	{"two-verified-peers-suffice", "raft/recovery.go",
		"if r.isTrusted() {", "if true {"},
	{"four-of-five-suffice", "raft/recovery.go",
		"reports[id].nonce == 0 }) == 0", "reports[id].nonce == 0 }) <= len(r.peerIDs)/4"},
	{"lost-majority-continues", "raft/recovery.go",
		" && !r.hasLostMajority(reports)", ""},
	{"restore-target-is-skipped", "raft/restore.go",
		" && !r.log.getTip(r.log.durableIndex).IsBehind(s.target)", ""},
	{"recovered-vote-is-not-spent", "raft/recovery.go",
		"r.state.HasVoted, r.state.VotedFor = true, NoVoter", ""},
	{"higher-incarnation-keeps-acknowledgements", "raft/recovery.go",
		"r.resetProgress(id)", ""},
	{"higher-incarnation-keeps-votes", "raft/recovery.go",
		"contact{}, ballot{},", "contact{}, r.election.ballots[id],"},
	{"superseded-sender-is-accepted", "raft/replica.go",
		"message.Vector[message.From].isBefore(r.state.Vector[message.From])", "false"},
	{"fence-is-answered-before-it-is-durable", "raft/recovery.go",
		"r.recovery.fenceRequests[message.From] = r.persistState()", "r.send(message.From, Message{Kind: KindFenceReply})"},
	{"takeover-needs-no-attestation", "raft/recovery.go",
		"!r.recovery.isTakeoverAttested", "false"},
	{"cluster-id-ignores-nonces", "raft/bootstrap.go",
		"b.founders.encode(&encoder)", ""},

	{"deduplication-forgets-the-uncommitted-tail", "sequencer/id_map.go",
		"state.requestID != requestID)", "state.requestID != requestID || state.status == statusOrdered)"},
	{"deduplication-trusts-a-lagging-index", "sequencer/id_table.go",
		"absentBefore >= state.requiredOffset", "absentBefore >= min(1, state.requiredOffset)"},
	{"state-write-ignores-its-base-index", "logstate/machine.go",
		"modificationIndex > record.Ticket.BaseIndex", "modificationIndex > m.tip.Index"},
	{"state-write-is-evaluated-twice", "logstate/machine.go",
		"!m.IsDecided(record.Ticket) && ", ""},
	{"state-deletion-is-forgotten", "logstate/machine.go",
		"m.deletionIndexes[hashKey(entry.Key)] = entry.Version", ""},
	{"refusal-ignores-unanswered-copies", "forward/attempt.go",
		" || len(a.earlierUnanswered) > 0", ""},
	{"follower-answers-before-it-is-confirmed", "feedplan/view.go",
		"case read.Confirmed == nil && (read.IsLeaderRead",
		"case !v.hasConfirmed && !read.IsLeaderRead: return StepServe\ncase read.Confirmed == nil && (read.IsLeaderRead"},
	{"follower-serves-before-it-has-caught-up", "feedplan/view.go",
		" && v.Tip().Index >= v.readyIndex", ""},
}
