package electionlog

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/detect/failover"
)

func TestEventsMergeIntoEpisodes(t *testing.T) {
	// Each line is: milliseconds, voter, term, kind, peer. The clock of c is wrong for its vote in term 2.
	const electionLog = `0 a 1 elected -
		1000 b 1 pause_tolerated a
		1001 c 1 pause_tolerated a
		2000 b 1 leader_suspected a
		2001 c 1 pre_vote_declined_leader_alive b
		4000 b 1 leader_heard_again a
		6000 b 1 leader_suspected a
		6010 b 2 elected -
		99000 c 2 vote_granted b
		7000 b 2 transferred c
		7001 c 3 campaign_started -
		7500 c 4 elected -
		9000 b 4 leader_suspected c
		9001 a 4 pre_vote_declined_leader_alive b
		9002 a 4 leader_suspected c`
	var events []service.ElectionEvent
	for line := range strings.Lines(electionLog) {
		var parsed service.ElectionEvent
		var milliseconds int64
		if _, err := fmt.Sscan(line, &milliseconds, &parsed.Voter, &parsed.Term, &parsed.Kind, &parsed.Peer); err != nil {
			t.Fatal(err)
		}
		parsed.Time = time.UnixMilli(milliseconds)
		events = append(events, parsed)
	}
	var actual []string
	for _, episode := range MergeEvents(events) {
		actual = append(actual, fmt.Sprintf("%s %s>%s %d", episode.Outcome, episode.Leader, episode.Winner, len(episode.Events)))
	}
	expected := []string{"elected >a 1", "tolerated a> 2", "declined a> 3", "elected a>b 3", "transferred b>c 3", "unresolved c> 3"}
	if !slices.Equal(actual, expected) {
		t.Errorf("episodes are %q, expected %q", actual, expected)
	}
}

func TestElectionLogIsBoundedAndOmitsOwnPauses(t *testing.T) {
	for kernel, expected := range map[failover.KernelState]int{failover.KernelAcknowledging: maxEventCount + maxPauseCount, failover.KernelUnknown: maxEventCount} {
		recorder := NewRecorder("b", func() failover.Evidence {
			return failover.Evidence{Leader: "a", SilenceMilliseconds: 1000, Kernel: kernel}
		})
		for second := range 2 * maxEventCount {
			recorder.RecordNotice(raft.Notice{Kind: raft.NoticeDeclinedLeaderLive, Term: 1}, "c")
			recorder.RecordHeartbeat(clock.Instant(second)*clock.Instant(time.Second), 1, "a")
		}
		if count := len(recorder.ListEvents()); count != expected {
			t.Errorf("kernel state %s gave %d events, expected %d", kernel, count, expected)
		}
	}
}

func TestRestartedVotersReportNoElectionThatTheyDidNotSee(t *testing.T) {
	rejoined := service.ElectionEvent{Voter: "b", Term: 7, Kind: string(raft.NoticeLeaderRecognized), Peer: "a"}
	if elections := MergeEvents([]service.ElectionEvent{rejoined}); len(elections) > 0 {
		t.Errorf("elections are %+v, expected none", elections)
	}
}

func TestTransferOfASlowLeaderIsOneEpisodeWithItsEvidence(t *testing.T) {
	recorder := NewRecorder("a", nil)
	recorder.RecordSlowLeader(1, service.SlowVoter{Name: "a", Cause: service.SlowDelay, Measured: service.VoterMeasurement{RoundTripMilliseconds: 51}, Alternative: "b"})
	events := recorder.ListEvents()
	end := events[0].Time.Add(time.Second)
	episodes := MergeEvents(append(events,
		service.ElectionEvent{Time: end, Voter: "a", Term: 1, Kind: string(raft.NoticeTransferred), Peer: "b"},
		service.ElectionEvent{Time: end, Voter: "b", Term: 2, Kind: string(raft.NoticeElected)}))
	const expected = "a started a transfer: it is slow (round trips of 51 ms, against 0 ms for b)"
	if len(episodes) != 1 || episodes[0].Outcome != service.OutcomeTransferred || ExplainEpisode(episodes[0])[0] != expected {
		t.Errorf("episodes are %+v, expected one transfer that begins with %q", episodes, expected)
	}
}

func TestGapIgnoresCommitsThatAVoterAppliesLate(t *testing.T) {
	for hasRestarted, expected := range map[bool][]float64{true: nil, false: {9000}} {
		recorder := NewRecorder("b", nil)
		if !hasRestarted {
			recorder.RecordNotice(raft.Notice{Kind: raft.NoticeLeaderRecognized, Term: 1}, "a")
			recorder.RecordCommit(0, 1, 1)
		}
		recorder.RecordNotice(raft.Notice{Kind: raft.NoticeElected, Term: 2}, "")
		recorder.RecordCommit(clock.Instant(8919*time.Millisecond), 1, 2)
		recorder.RecordCommit(clock.Instant(9*time.Second), 2, 2)
		var gaps []float64
		for _, e := range recorder.ListEvents() {
			if hasKind(e, kindFirstCommit) {
				gaps = append(gaps, e.CommitGapMilliseconds)
			}
		}
		if !slices.Equal(gaps, expected) {
			t.Errorf("with hasRestarted = %t the gaps are %v ms, expected %v", hasRestarted, gaps, expected)
		}
	}
}

func TestEpisodeWithoutTheOldLeadersRecord(t *testing.T) {
	events := []service.ElectionEvent{
		{Time: time.UnixMilli(1000), Voter: "b", Term: 1, Kind: string(raft.NoticeLeaderResigned), Peer: "a"},
		{Time: time.UnixMilli(8990), Voter: "c", Term: 2, Kind: string(raft.NoticeElected)},
		{Time: time.UnixMilli(9000), Voter: "c", Term: 2, Kind: string(kindFirstCommit), CommitGapMilliseconds: 81},
		{Time: time.UnixMilli(9001), Voter: "b", Term: 2, Kind: string(kindFirstCommit), CommitGapMilliseconds: 9001},
		{Time: time.UnixMilli(60000), Voter: "d", Term: 2, Kind: string(kindFirstCommit), CommitGapMilliseconds: 60000},
	}
	if episodes := MergeEvents(events); len(episodes) != 1 || episodes[0].Outcome != service.OutcomeElected || episodes[0].CommitGapMilliseconds != 9001 {
		t.Errorf("episodes are %+v, expected one election with a gap of 9001 ms", episodes)
	}
	events = append(events, service.ElectionEvent{Time: events[0].Time, Voter: "b", Term: 1, Kind: string(raft.NoticeSuccessorNamed), Peer: "c"})
	if episodes := MergeEvents(events); len(episodes) != 1 || episodes[0].Outcome != service.OutcomeTransferred {
		t.Errorf("episodes are %+v, expected one transfer", episodes)
	}
}
