package electionlog

import (
	"maps"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/consensus/raft"
)

func hasKind(e service.ElectionEvent, kinds ...raft.NoticeKind) bool {
	return slices.Contains(kinds, raft.NoticeKind(e.Kind))
}

func containsKind(events []service.ElectionEvent, kinds ...raft.NoticeKind) bool {
	return slices.ContainsFunc(events, func(e service.ElectionEvent) bool { return hasKind(e, kinds...) })
}

// isTermStart reports whether e is part of the election of e.Term, and not of a later one.
func isTermStart(e service.ElectionEvent) bool {
	return hasKind(e, raft.NoticeCampaignStarted, raft.NoticeVoteGranted, raft.NoticeElected, raft.NoticeLeaderRecognized, kindFirstCommit)
}

// getLeader returns the leader of e.Term, or "" if e does not show it.
func getLeader(e service.ElectionEvent) string {
	switch {
	case hasKind(e, raft.NoticeElected, raft.NoticeQuorumLost, raft.NoticeTransferred, raft.NoticeDiskStalled, raft.NoticeIneligible, raft.NoticeLeaderSlow,
		raft.NoticePathsBlocked):
		return e.Voter
	case hasKind(e, raft.NoticeLeaderRecognized, raft.NoticeLeaderSuspected, raft.NoticeLeaderSilent, raft.NoticeLeaderResigned,
		kindLeaderHeardAgain, kindPauseTolerated):
		return e.Peer
	}
	return ""
}

// MergeEvents groups the events of any voters into episodes, oldest first. Terms assign events
// to elections, so clock skew can only split the episodes in which the leader stayed.
func MergeEvents(events []service.ElectionEvent) []service.Election {
	events = slices.SortedStableFunc(slices.Values(events), func(a, b service.ElectionEvent) int { return a.Time.Compare(b.Time) })
	leaders := map[event.Term]string{0: ""}
	for _, e := range events {
		if leader := getLeader(e); leader != "" {
			leaders[e.Term] = leader
		}
	}
	terms := slices.Sorted(maps.Keys(leaders))
	// eventsByTerm[i] follows the election of terms[i], and includes the election of terms[i+1].
	eventsByTerm := make([][]service.ElectionEvent, len(terms))
	for _, e := range events {
		index, hasLeader := slices.BinarySearch(terms, e.Term)
		if !hasLeader || isTermStart(e) {
			index = max(0, index-1)
		}
		eventsByTerm[index] = append(eventsByTerm[index], e)
	}
	elections := []service.Election{}
	for index, term := range terms {
		for _, episode := range splitEpisodes(eventsByTerm[index]) {
			if term > 0 || !isRejoin(episode) {
				elections = append(elections, summarizeEpisode(term, leaders[term], episode))
			}
		}
	}
	return elections
}

// isRejoin reports whether the first events of an election log only show restarted voters that found a
// leader. Its election was earlier, and no voter remembers it.
func isRejoin(events []service.ElectionEvent) bool {
	return containsKind(events, raft.NoticeLeaderRecognized) && !containsKind(events, raft.NoticeCampaignStarted, raft.NoticeVoteGranted, raft.NoticeElected)
}

// splitEpisodes divides the events that follow one election. An episode ends when every voter
// that suspected the leader has received its heartbeat again.
func splitEpisodes(events []service.ElectionEvent) [][]service.ElectionEvent {
	var episodes, pauses [][]service.ElectionEvent
	suspectingVoters := map[string]bool{}
	hasTermEnded := false
	var previous service.ElectionEvent
	for _, e := range events {
		if hasKind(e, kindPauseTolerated) {
			pauses = addEvent(pauses, e, false)
			continue
		}
		// The transfer of a slow leader can end long after its start.
		followsSlowLeader := hasKind(previous, raft.NoticeLeaderSlow) && hasKind(e, raft.NoticeTransferred, raft.NoticeLeaderResigned)
		episodes, previous = addEvent(episodes, e, hasTermEnded || len(suspectingVoters) > 0 || followsSlowLeader), e
		switch {
		case hasKind(e, raft.NoticeLeaderSuspected, raft.NoticeLeaderSilent):
			suspectingVoters[e.Voter] = true
		case hasKind(e, kindLeaderHeardAgain):
			delete(suspectingVoters, e.Voter)
		case e.Term == 0 || isTermStart(e) || hasKind(e, raft.NoticeQuorumLost, raft.NoticeTransferred, raft.NoticeLeaderResigned):
			hasTermEnded = true
		}
	}
	episodes = append(episodes, pauses...)
	slices.SortStableFunc(episodes, func(a, b []service.ElectionEvent) int { return a[0].Time.Compare(b[0].Time) })
	return episodes
}

// addEvent extends the last episode if it is open or has only just ended, and otherwise starts one.
func addEvent(episodes [][]service.ElectionEvent, added service.ElectionEvent, isOpen bool) [][]service.ElectionEvent {
	if len(episodes) > 0 {
		if last := episodes[len(episodes)-1]; isOpen || added.Time.Sub(last[len(last)-1].Time) < maxEventSpread {
			episodes[len(episodes)-1] = append(episodes[len(episodes)-1], added)
			return episodes
		}
	}
	return append(episodes, []service.ElectionEvent{added})
}

func summarizeEpisode(term event.Term, leader string, events []service.ElectionEvent) service.Election {
	summary := service.Election{Time: events[0].Time, Term: term, Leader: leader, Events: events}
	for _, e := range events {
		if winner := getLeader(e); winner != "" && e.Term > term {
			summary.NewTerm, summary.Winner = e.Term, winner
		}
	}
	summary.CommitGapMilliseconds = selectCommitGap(events, summary.Winner)
	hasResigned := containsKind(events, raft.NoticeTransferred, raft.NoticeLeaderResigned)
	hasLostQuorum := containsKind(events, raft.NoticeQuorumLost)
	switch {
	// A leader also resigns when it loses its quorum, and forgets that when it restarts. So a transfer needs its own evidence.
	case summary.Winner != "" && containsKind(events, raft.NoticeTransferred, raft.NoticeSuccessorNamed) && !hasLostQuorum:
		summary.Outcome = service.OutcomeTransferred
	case summary.Winner != "":
		summary.Outcome = service.OutcomeElected
	case containsKind(events, kindPauseTolerated):
		summary.Outcome = service.OutcomeTolerated
	case !hasResigned && !hasLostQuorum && isLeaderSupported(events):
		summary.Outcome = service.OutcomeDeclined
	default:
		summary.Outcome = service.OutcomeUnresolved
	}
	return summary
}

// selectCommitGap returns the winner's measurement, or else the shortest, because a voter that was cut off measures its own absence.
// It skips one that starts after the leader resigned: that voter was paused, and learned of the last commit late.
func selectCommitGap(events []service.ElectionEvent, winner string) (gapMilliseconds float64) {
	resignation := slices.IndexFunc(events, func(e service.ElectionEvent) bool {
		return hasKind(e, raft.NoticeQuorumLost, raft.NoticeLeaderResigned)
	})
	for _, e := range events {
		startTime := e.Time.Add(-time.Duration(e.CommitGapMilliseconds * float64(time.Millisecond)))
		switch {
		case !hasKind(e, kindFirstCommit) || resignation >= 0 && startTime.Sub(events[resignation].Time) > maxEventSpread:
		case e.Voter == winner:
			return e.CommitGapMilliseconds
		case gapMilliseconds == 0 || e.CommitGapMilliseconds < gapMilliseconds:
			gapMilliseconds = e.CommitGapMilliseconds
		}
	}
	return gapMilliseconds
}

// isLeaderSupported reports whether the last event of any voter shows that it receives the leader's heartbeats.
func isLeaderSupported(events []service.ElectionEvent) bool {
	lastEvents := map[string]service.ElectionEvent{}
	for _, e := range events {
		lastEvents[e.Voter] = e
	}
	return containsKind(slices.Collect(maps.Values(lastEvents)), kindLeaderHeardAgain, raft.NoticeDeclinedLeaderLive)
}
