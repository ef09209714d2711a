package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quorlog/quorlog/client"
)

// probeRequestID is looked up, and never stored.
const probeRequestID = "quorlog-status-probe"

// Both errors select exitNoQuorum.
var (
	errNoQuorum          = errors.New("the cluster has no quorum and refuses appends")
	errQuorumUnreachable = errors.New("this command reaches no quorum")
)

// countSilentVoters also reports whether they are a majority, which may commit without the others.
func (r *clusterReport) countSilentVoters() (silentCount int, isMajority bool) {
	for _, voter := range r.Voters {
		if voter.Status == nil {
			silentCount++
		}
	}
	return silentCount, silentCount > len(r.Voters)/2
}

// confirmQuorum applies if too few voters answer this command, which they may still do to each other. It takes
// a member's claim of a quorum once a lookup has proved it: the leader confirms each one with a majority.
// hasServerQuorum is the claim of the first reachable server.
func (r *clusterReport) confirmQuorum(ctx context.Context, cluster *client.Client, hasServerQuorum bool, timeout time.Duration) {
	claimantAddress, hasClaim, dissentCount := "", hasServerQuorum, 0
	for _, voter := range r.Voters {
		if voter.Status != nil && voter.HasQuorum {
			claimantAddress, hasClaim = voter.Address, true
		} else if voter.Status != nil {
			dissentCount++
		}
	}
	if !hasClaim || 2*dissentCount >= len(r.Voters) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	// A token with a request ID prefix may not look the probe up, which leaves the claim.
	if _, err := cluster.FindRequest(ctx, probeRequestID); err != nil && !errors.Is(err, client.ErrNotFound) && !errors.Is(err, client.ErrForbidden) {
		return
	}
	// The lookup may have waited for an election.
	status, err := cluster.GetStatus(ctx, claimantAddress)
	if err != nil || !status.HasQuorum || status.Leader == nil {
		return
	}
	r.HasQuorum, r.Leader, r.WaitingFor = true, status.Leader, []string{}
	r.Term, r.EndOffset, r.FeatureLevel = max(r.Term, status.Term), max(r.EndOffset, status.EndOffset), max(r.FeatureLevel, status.FeatureLevel)
	silentCount, _ := r.countSilentVoters()
	r.Warnings = append(r.Warnings, fmt.Sprintf("%d of %d voters do not answer this command, but %s reaches a quorum; run it where the voters' addresses are reachable to see their state",
		silentCount, len(r.Voters), status.Name))
}

// checkQuorum returns nil, or an error with a remedy.
func (r *clusterReport) checkQuorum() error {
	switch silentCount, isMajoritySilent := r.countSilentVoters(); {
	case r.HasQuorum:
		return nil
	case isMajoritySilent:
		return fmt.Errorf("%w: %d of %d voters do not answer; start or repair them, or if they run, repeat it on a host that reaches them",
			errQuorumUnreachable, silentCount, len(r.Voters))
	case r.AwaitsCreation:
		return fmt.Errorf("%w; the voters await `quorlog cluster create`, so follow their warnings", errNoQuorum)
	}
	return fmt.Errorf("%w; start or repair the voters that it waits for, or see `quorlog recover`", errNoQuorum)
}

// fetchLeaderAddress fails unless the leader has answered.
func fetchLeaderAddress(ctx context.Context, cluster *client.Client, timeout time.Duration) (string, error) {
	report, err := fetchReport(ctx, cluster, timeout)
	if err == nil {
		err = report.checkQuorum()
	}
	if err != nil {
		return "", err
	}
	index := slices.IndexFunc(report.Voters, func(voter voterReport) bool { return voter.Name == *report.Leader && voter.Status != nil })
	if index < 0 {
		return "", fmt.Errorf("the leader %s does not answer this command; repeat it, from a host that reaches the voters' addresses", *report.Leader)
	}
	return report.Voters[index].Address, nil
}
