package cli

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/tools/clientconvert"
)

// clusterReport is the output of `quorlog status`.
type clusterReport struct {
	// HasQuorum is true if a majority of the voters answer and report a quorum, or if confirmQuorum has found one.
	HasQuorum bool `json:"has_quorum"`
	// AwaitsCreation is true if every voter waits for `quorlog cluster create`.
	AwaitsCreation bool `json:"awaits_creation,omitempty"`
	// Leader is nil without a quorum.
	Leader      *string       `json:"leader"`
	Term        event.Term    `json:"term"`
	StartOffset event.Offset  `json:"start_offset"`
	EndOffset   event.Offset  `json:"end_offset"`
	WaitingFor  []string      `json:"waiting_for"`
	Warnings    []string      `json:"warnings"`
	Voters      []voterReport `json:"voters"`
	// Assignments is indexed by slot. Voters of v0.3.0 state none.
	Assignments service.VoterAssignments `json:"assignments,omitempty"`
	// Learners run without a slot.
	Learners []service.Endpoint `json:"learners"`
	// FeatureLevel is the highest that a voter reports.
	FeatureLevel wire.FeatureLevel `json:"feature_level"`
	// Cursors is one voter's view.
	Cursors []client.CursorStatus `json:"cursors"`
	// MemberCounts is one member's gossip view.
	MemberCounts map[service.Role]map[service.Liveness]int `json:"member_counts"`

	// members is that view.
	members []client.Member
}

// voterReport holds a voter's own Status, or the Error that prevented getting it.
type voterReport struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	Error   string `json:"error,omitempty"`
	// lacksTokenList means that the voter runs, and could not check the token yet.
	lacksTokenList bool
	*client.Status
}

// fetchReport asks any member for the voters, and then each voter for its status.
func fetchReport(ctx context.Context, cluster *client.Client, timeout time.Duration) (clusterReport, error) {
	members, err := fetchMembers(ctx, cluster)
	if err != nil {
		return clusterReport{}, err
	}
	fetchStatus := func(voter *voterReport) {
		statusCtx, cancel := context.WithTimeout(ctx, min(timeout, voterStatusTimeout))
		defer cancel()
		voter.fetchStatus(statusCtx, cluster)
		if voter.Status != nil && voter.ClusterID != "" && members.clusterID != "" && voter.ClusterID != members.clusterID {
			voter.Status, voter.Error = nil, fmt.Sprintf("the member at %s is in cluster %s, expected %s", voter.Address, voter.ClusterID, members.clusterID)
		}
	}
	if members.isUnforkedCopy {
		return buildReport(nil, appendAttempts(nil, members.voters, fetchStatus)), ctx.Err()
	}
	report := buildReport(members.listed, collectVoters(append(members.listGossipedVoters(), members.voters...), fetchStatus))
	if !report.HasQuorum {
		report.confirmQuorum(ctx, cluster, members.hasQuorum, min(timeout, voterStatusTimeout))
	}
	return report, ctx.Err()
}

// collectVoters also tries the addresses that the answering voters know. One member's gossip view
// may lack a voter, or have the address of the machine that it replaced.
func collectVoters(endpoints []service.Endpoint, fetchStatus func(*voterReport)) []voterReport {
	var attempts []voterReport
	for len(endpoints) > 0 {
		previousCount := len(attempts)
		attempts, endpoints = appendAttempts(attempts, endpoints, fetchStatus), nil
		for _, attempt := range attempts[previousCount:] {
			if attempt.Status != nil {
				endpoints = append(endpoints, attempt.Voters...)
			}
		}
	}
	return selectOwners(attempts)
}

// appendAttempts asks the endpoints that attempts lacks, all at once.
func appendAttempts(attempts []voterReport, endpoints []service.Endpoint, fetchStatus func(*voterReport)) []voterReport {
	previousCount := len(attempts)
	for _, endpoint := range endpoints {
		isKnown := func(attempt voterReport) bool {
			return attempt.Name == endpoint.Name && (attempt.Address == endpoint.Address || attempt.isReady())
		}
		if !slices.ContainsFunc(attempts, isKnown) {
			attempts = append(attempts, voterReport{Name: endpoint.Name, Address: endpoint.Address})
		}
	}
	var group sync.WaitGroup
	for index := previousCount; index < len(attempts); index++ {
		group.Go(func() { fetchStatus(&attempts[index]) })
	}
	group.Wait()
	return attempts
}

// selectOwners returns one attempt for each slot, and so omits learners and the names that gossip keeps after a rename.
// Voters of v0.3.0 state no slots.
func selectOwners(attempts []voterReport) []voterReport {
	assignments, votersByName := mergeAssignments(attempts), map[string]voterReport{}
	for _, attempt := range attempts {
		slot := assignments.FindSlot(attempt.Name)
		if len(assignments) > 0 && (slot < 0 || assignments[slot].Address != attempt.Address && !attempt.isReady()) {
			continue
		}
		if votersByName[attempt.Name].Status == nil || attempt.isReady() {
			votersByName[attempt.Name] = attempt
		}
	}
	return slices.Collect(maps.Values(votersByName))
}

func (v voterReport) isReady() bool { return v.Status != nil && v.IsReady }

func (v *voterReport) fetchStatus(ctx context.Context, cluster *client.Client) {
	switch status, err := cluster.GetStatus(ctx, v.Address); {
	case err != nil:
		v.Error, v.lacksTokenList = err.Error(), errors.Is(err, client.ErrNoQuorum)
	case status.Name != v.Name:
		v.Error = fmt.Sprintf("the member at %s is %s", v.Address, status.Name)
	default:
		v.Status = &status
	}
}

func buildReport(members []client.Member, voters []voterReport) clusterReport {
	report := clusterReport{Voters: voters, WaitingFor: []string{}, Warnings: []string{}, MemberCounts: service.CountMembers(clientconvert.ImportMembers(members)), members: members}
	quorumCount, leaderTerm := 0, event.Term(0)
	for _, voter := range voters {
		if voter.Status == nil {
			continue
		}
		report.StartOffset = max(report.StartOffset, voter.StartOffset)
		report.Term, report.EndOffset = max(report.Term, voter.Term), max(report.EndOffset, voter.EndOffset)
		report.FeatureLevel = max(report.FeatureLevel, voter.FeatureLevel, wire.FeatureLevel1)
		report.WaitingFor = append(report.WaitingFor, voter.WaitingFor...)
		if voter.HasQuorum && voter.Leader != nil {
			if quorumCount++; voter.Term >= leaderTerm {
				report.Leader, leaderTerm = voter.Leader, voter.Term
			}
		}
	}
	slices.Sort(report.WaitingFor)
	report.WaitingFor = slices.Compact(report.WaitingFor)
	// A recovering voter that answers is itself waiting, and starting it again would not help.
	report.WaitingFor = slices.DeleteFunc(report.WaitingFor, func(name string) bool {
		return slices.ContainsFunc(voters, func(voter voterReport) bool {
			return voter.Name == name && voter.Status != nil && voter.State == service.StateRecovering && len(voter.WaitingFor) > 0
		})
	})
	slices.SortFunc(report.Voters, func(a, b voterReport) int { return strings.Compare(a.Name, b.Name) })
	if report.HasQuorum = quorumCount > len(report.Voters)/2; !report.HasQuorum {
		report.Leader = nil
	}
	report.Learners, report.Cursors = listLearners(voters), extractCursors(&report)
	report.Assignments = mergeAssignments(voters)
	report.AwaitsCreation = len(voters) > 0 && !slices.ContainsFunc(voters, func(voter voterReport) bool { return voter.Status == nil || !voter.AwaitsCreation })
	for _, voter := range report.Voters {
		report.Warnings = append(report.Warnings, voter.listWarnings()...)
	}
	report.Warnings = append(append(report.Warnings, report.listLearnerWarnings()...), listSharedHostWarnings(report.Voters)...)
	return report
}

// extractCursors removes the cursors from the voters' statuses, and returns those of the leader,
// or without one, those of the voter with the longest log.
func extractCursors(report *clusterReport) []client.CursorStatus {
	cursors := []client.CursorStatus{}
	hasLeaderView := false
	for _, voter := range report.Voters {
		if voter.Status == nil {
			continue
		}
		if isLeader := report.Leader != nil && *report.Leader == voter.Name; isLeader || !hasLeaderView && voter.EndOffset == report.EndOffset {
			cursors, hasLeaderView = append(cursors[:0], voter.Cursors...), isLeader
		}
		voter.Cursors = nil
	}
	return cursors
}
