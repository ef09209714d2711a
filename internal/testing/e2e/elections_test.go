package e2e

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/service"
)

func TestElectionsAreExplainedWithoutQuorum(t *testing.T) {
	cluster := startCluster(t)
	gateway := cluster.GetMember("gateway-1")
	inspector := connectToMember(t, gateway)
	findEpisode := func(isExpected func(service.Election) bool) error {
		report, err := inspector.ListElections(t.Context(), "")
		if err == nil && !slices.ContainsFunc(report.Elections, isExpected) {
			return fmt.Errorf("the expected episode is not in %+v", report)
		}
		return err
	}
	waitUntil(t, func() error {
		leader, _ := cluster.findLeader()
		requireNoError(t, cluster.Pause(leader))
		time.Sleep(500 * time.Millisecond)
		requireNoError(t, cluster.Resume(leader))
		cluster.waitUntilReady()
		return findEpisode(func(episode service.Election) bool { return episode.Outcome == service.OutcomeTolerated })
	})

	leader, _ := cluster.findLeader()
	requireNoError(t, cluster.Kill(leader))
	winner, _ := cluster.findLeader()
	waitUntil(t, func() error {
		return findEpisode(func(episode service.Election) bool {
			return episode.Outcome == service.OutcomeElected && episode.Leader == leader && episode.Winner == winner && episode.CommitGapMilliseconds > 0
		})
	})

	cluster.waitUntilReady()
	winner, replicas := cluster.findLeader() // A busy machine can cause a further election.
	replicas = slices.DeleteFunc(replicas, func(name string) bool { return name == leader })
	requireNoError(t, cluster.Kill(replicas[0], winner))
	waitUntil(t, func() error {
		return findEpisode(func(episode service.Election) bool {
			return episode.Outcome == service.OutcomeUnresolved && episode.Leader == winner
		})
	})
	for _, name := range []string{"follower-1", "gateway-1", replicas[1]} {
		requireStatusCode(t, sendHTTP(t, http.MethodGet, cluster.GetMember(name).HTTPURL+"/v1/elections", "", ""), http.StatusOK)
	}
	table := cluster.startCommand("elections")
	for _, expected := range []string{"tolerated a pause of", "suspected " + leader, "kernel refusing", winner + " did not answer"} {
		table.waitForExit(0, expected)
	}
	t.Log("\n" + table.readOutput())
	startProcess(t, []string{"quorlog", "elections", "--json", "--servers", gateway.Address}).waitForExit(0, `"reason":"process_exited"`)
}
