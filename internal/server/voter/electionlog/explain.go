package electionlog

import (
	"fmt"
	"slices"
	"strings"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/consensus/raft"
)

// predicates have PEER in place of the event's peer.
var predicates = map[raft.NoticeKind]string{
	raft.NoticeLeaderSilent:       "suspected PEER after the whole pause timeout",
	raft.NoticeLeaderSuspected:    "suspected PEER",
	raft.NoticeLeaderResigned:     "received the resignation of PEER",
	raft.NoticePreVoteStarted:     "asked for pre-votes",
	raft.NoticePreVoteGranted:     "granted a pre-vote to PEER",
	raft.NoticeDeclinedLeaderLive: "declined PEER: the leader is alive",
	raft.NoticeDeclinedLogBehind:  "declined PEER: its log is behind",
	raft.NoticeCampaignStarted:    "asked for votes",
	raft.NoticeVoteGranted:        "voted for PEER",
	raft.NoticeElected:            "won",
	raft.NoticeQuorumLost:         "resigned: no majority answered",
	raft.NoticeDiskStalled:        "started a transfer: its disk is stalled",
	raft.NoticeIneligible:         "started a transfer: its log or request ID index needs repair",
	raft.NoticeLeaderSlow:         "started a transfer: it is slow",
	raft.NoticePathsBlocked:       "started a transfer: new connections or large packets between it and a majority fail",
	raft.NoticeTransferred:        "transferred leadership to PEER",
	kindLeaderHeardAgain:          "heard PEER again",
	kindPauseTolerated:            "tolerated a pause of PEER",
}

// ExplainEpisode returns the episode's steps in order. Voters that did the same share a line,
// and a tolerated pause has the evidence of its first observer. The text is not escaped.
func ExplainEpisode(episode service.Election) []string {
	var lines []string
	votersByPredicate := map[string][]string{}
	for _, e := range episode.Events {
		predicate, isExplained := predicates[raft.NoticeKind(e.Kind)]
		if !isExplained {
			continue
		}
		if hasKind(e, kindPauseTolerated) {
			e.Evidence = episode.Events[0].Evidence
		}
		predicate = strings.ReplaceAll(predicate, "PEER", e.Peer) + formatEvidence(e.Evidence)
		if e.SlowLeader != nil {
			predicate += " (" + e.SlowLeader.Describe() + ")"
		}
		if votersByPredicate[predicate] == nil {
			lines = append(lines, predicate)
		}
		votersByPredicate[predicate] = append(votersByPredicate[predicate], e.Voter)
	}
	for i, predicate := range lines {
		voters := slices.Compact(slices.Sorted(slices.Values(votersByPredicate[predicate])))
		lines[i] = strings.Join(voters, ", ") + " " + predicate
	}
	return lines
}

func formatEvidence(evidence *service.LeaderEvidence) string {
	if evidence == nil {
		return ""
	}
	text := fmt.Sprintf("silence %d ms, phi %.1f, kernel %s", evidence.SilenceMilliseconds, evidence.Phi, evidence.Kernel)
	if evidence.Reason != "" {
		text = evidence.Reason + ": " + text
	}
	if evidence.IsTimeoutRaised {
		text += ", timeout raised"
	}
	return " (" + strings.ReplaceAll(text, "_", " ") + ")"
}
