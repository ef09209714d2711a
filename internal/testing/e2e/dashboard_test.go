//go:build integration

package e2e

import (
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/quorlog/quorlog/internal/testing/chaos/fsyncfault"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

func startDashboardCluster(t *testing.T) testCluster {
	return startPlannedCluster(t, planCluster(t, localcluster.Config{VoterCount: 3, FollowerCount: 1, GatewayCount: 2}))
}

func putCursor(t *testing.T, member localcluster.Member, name string, nextOffset int) {
	t.Helper()
	reply := sendHTTP(t, http.MethodPut, member.HTTPURL+"/v1/cursors/"+url.PathEscape(name)+"?if_version=any", "", fmt.Sprintf(`{"next_offset": %d}`, nextOffset))
	requireStatusCode(t, reply, http.StatusOK)
}

func TestDashboardShowsAFailoverAndWorksWithoutAQuorum(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	gateway := cluster.GetMember("gateway-1")
	page := openPage(t, gateway.HTTPURL)
	// A busy machine can cause a further election at any time.
	waitForLeaderIn := func(selector string) {
		waitUntil(t, func() error {
			leader, _ := cluster.findLeader()
			return checkContains(page.getText(selector), leader+" leads term", "with a quorum")
		})
	}
	waitForLeaderIn("#summary.healthy")
	page.waitForText("#members", "5 of 5 voters alive", "2 of 2 followers alive", "2 of 2 gateways alive")
	page.waitForText("#cursors-note", "None")
	requireStatusCode(t, postEvent(t, gateway, "scan"), http.StatusCreated)
	putCursor(t, gateway, "billing", 0)
	page.waitForText("#cursors", "billing\t0\t1")

	oldLeader, _ := cluster.findLeader()
	requireNoError(t, cluster.Kill(oldLeader))
	newLeader, replicas := cluster.findLeader()
	waitForLeaderIn("#summary")
	page.waitForText("#elections", "suspected "+oldLeader, "phi", "kernel", newLeader+" won")
	page.waitForText("#health tbody tr", oldLeader+"\tvoter\tdead")
	page.waitForText("#replicas", oldLeader+"\tunreachable", "follower-1\tserving\t0\t1\t0")
	requireNoError(t, cluster.Kill("follower-2"))
	page.waitForText("#health", "follower-2\tfollower\tdead")
	page.waitForText("#replicas", "follower-2\tunreachable")

	replicas = slices.DeleteFunc(replicas, func(name string) bool { return name == oldLeader })
	requireNoError(t, cluster.Kill(replicas[:2]...))
	page.MustReload()
	page.waitForText("#summary.error", "No quorum: waiting for", oldLeader)
	page.waitForText("#members", "2 of 5 voters alive")
	missingNames := slices.Sorted(slices.Values([]string{oldLeader, replicas[0], replicas[1]}))
	page.waitForText("#remedy", "Start "+strings.Join(missingNames, ", ")+", or repair the network", "quorlog recover", "Never empty")
	page.waitForText("#remedy code", "quorlog recover")
	page.waitForText("#cursors", "billing")
	page.checkLayout("no-quorum")

	requireNoError(t, cluster.Kill(newLeader, replicas[2]))
	page.waitForText("#cursors-note", "Unknown: no voter answers")
	page.waitForText("#elections-note", "Unknown: no answer from voter-1")
	page.waitForText("#rate", "unknown")
	page.checkLayout("no-voter")

	requireNoError(t, cluster.Restart(append(replicas, oldLeader, newLeader)...))
	page.waitForText("#summary.healthy", "with a quorum")
	page.waitForElementCount("#remedy[hidden]", 1)
}

func TestDashboardIsNotGreenWithoutFollowersOrAMajority(t *testing.T) {
	t.Parallel()
	cluster := startDashboardCluster(t)
	page := openPage(t, cluster.GetMember("gateway-1").HTTPURL)
	page.waitForText("#members", "1 of 1 follower alive")
	requireNoError(t, cluster.Kill("follower-1"))
	page.waitForText("#summary.warning", "with a quorum; no follower is alive")

	// A leader claims its lost quorum too briefly for a test, so the page gets that snapshot directly.
	summary := page.MustEval(`async () => {
		const { renderSummary } = await import("./assets/summary.js");
		const leader = { name: "a", leader: "a", term: 2 };
		renderSummary({ source: leader, leadership: leader, voters: [leader], statuses: [], members: [], learners: [], slots: [leader, { name: "b" }, { name: "c" }] });
		return document.querySelector("#summary").textContent;
	}`).Str()
	requireNoError(t, checkContains(summary, "a leads term 2, but no majority answers; no answer from b, c"))

	requireNoError(t, cluster.Kill("voter-1", "voter-2", "voter-3", "gateway-1"))
	requireNoError(t, cluster.Restart("gateway-1"))
	page.waitForText("#busiest-topics-note", "come from the leader, and this member knows none")
}

func TestDashboardAdvisesARestoreAfterThreeLostDisks(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	requireStatusCode(t, postEvent(t, cluster.GetMember("gateway-1"), "scan"), http.StatusCreated)
	requireNoError(t, cluster.Wipe("voter-1", "voter-2", "voter-3"))
	page := openPage(t, cluster.GetMember("voter-5").HTTPURL)
	page.waitForText("#warnings", "quorlog restore")
	page.waitForText("#remedy", "Every voter runs. Follow their warnings")
	page.checkLayout("warnings")
	page.MustSetViewport(360, 800, 1, false)
	page.waitForCondition("[document.querySelector('#warnings')].every(list => list.scrollHeight <= list.clientHeight && !list.innerText.includes('`'))")
}

func TestDashboardGivesTheRemedyForStalledCommits(t *testing.T) {
	t.Parallel()
	cluster := startSyncFaultCluster(t)
	page := openPage(t, cluster.GetMember("voter-1").HTTPURL)
	cluster.setSyncMode(fsyncfault.Stall)
	cluster.appendUntilSyncsStall("stalled")
	page.waitForText("#summary.error", "Commits are stalled")
	page.waitForText("#remedy", "Repair the disk")
	page.checkLayout("stalled-commits")
}

func TestDashboardOrdersAndFiltersLongLists(t *testing.T) {
	t.Parallel()
	cluster := startDashboardCluster(t)
	gateway := cluster.GetMember("gateway-1")
	requireStatusCode(t, postEvent(t, gateway, "scan"), http.StatusCreated)
	for index := range 120 {
		putCursor(t, gateway, fmt.Sprint("worker-", index), 1)
	}
	laggingName := "z<img src=x>" + strings.Repeat("z", 240)
	putCursor(t, gateway, laggingName, 0)
	requireNoError(t, cluster.Terminate("gateway-2"))
	page := openPage(t, gateway.HTTPURL)

	page.waitForText("#gateway-names", "left: gateway-2")
	page.waitForText("#health tbody tr", "gateway-2\tgateway\tleft")
	page.waitForText("#cursors tbody tr", laggingName+"\t0\t1")
	page.waitForText("#cursors", "worker-9\t1\t0\nworker-10\t")
	page.waitForText("#cursors-note", "The first 100 of 121")
	page.checkLayout("long-lists")

	page.enterText("#cursors-filter", "WORKER 119")
	page.waitForText("#cursors tbody tr", "worker-119")
	page.waitForText("#cursors-note", "matches 1 of 121")
	page.enterText("#health-filter", "follower-1 alive")
	page.waitForElementCount("#health tbody tr", 1)
	page.enterText("#replicas-filter", "voter")
	page.waitForElementCount("#replicas tbody tr", 3)
	page.enterText("#elections-filter", "(no such text")
	page.waitForText("#elections-note", "matches 0 of")
}

func TestDashboardKeepsATextSelectionThroughRefreshes(t *testing.T) {
	t.Parallel()
	gateway := startDashboardCluster(t).GetMember("gateway-1")
	putCursor(t, gateway, "analytics", 0)
	putCursor(t, gateway, "billing", 0)
	page := openPage(t, gateway.HTTPURL)
	page.waitForText("#cursors", "billing")
	page.waitForText("#elections", "won")

	// The last selection is in a row that changes its values and its position.
	for index, selector := range []string{"#source", "#elections tr:last-child td:last-child", `#replicas [data-key="voter-2"] td`, `#cursors [data-key="billing"]`} {
		selected := page.MustEval(`selector => { getSelection().selectAllChildren(document.querySelector(selector)); return String(getSelection()).trim(); }`, selector).Str()
		requireStatusCode(t, postEvent(t, gateway, fmt.Sprint("scan-", index)), http.StatusCreated)
		if strings.Contains(selector, "billing") {
			putCursor(t, gateway, "analytics", index+1)
		}
		page.waitForText(`#cursors [data-key="analytics"]`, fmt.Sprint("\t", index+1))
		if actual := page.MustEval(`() => String(getSelection()).trim()`).Str(); selected == "" || actual != selected {
			t.Errorf("the selection in %s is %q after a refresh, expected %q", selector, actual, selected)
		}
	}
	page.waitForText("#cursors", "billing\t0\t3\nanalytics\t4\t0")
	page.waitForCondition(`String(getSelection()).includes("billing\t0\t3")`)
	page.waitForText("#selection-note", "out of date")
	page.MustEval(`() => getSelection().removeAllRanges()`)
	page.waitForText("#cursors", "billing\t0\t4\nanalytics\t4\t0")
	page.waitForElementCount("[data-outdated]", 0)
}

func TestDashboardKeepsTheKeyboardFocusThroughRefreshes(t *testing.T) {
	t.Parallel()
	cluster := startDashboardCluster(t)
	page := openPage(t, cluster.GetMember("gateway-1").HTTPURL)
	page.waitForText("#health", "gateway-2")
	page.MustElement(`#health [data-key="gateway-2"] a`).MustFocus()
	requireNoError(t, cluster.Terminate("gateway-2"))
	page.waitForText("#health tbody tr", "gateway-2\tgateway\tleft")
	page.waitForCondition(`document.activeElement.matches('#health [data-key="gateway-2"] a')`)
}

func TestDashboardCountsVotersThatGossipHasNeverListed(t *testing.T) {
	t.Parallel()
	cluster := startPlannedCluster(t, planCluster(t, localcluster.Config{VoterCount: 5}))
	requireStatusCode(t, postEvent(t, cluster.GetMember("voter-1"), "scan"), http.StatusCreated)
	requireNoError(t, cluster.Kill(cluster.ListMembers().ListNames()...))
	requireNoError(t, cluster.Restart("voter-1", "voter-2", "voter-3"))
	page := openPage(t, cluster.GetMember("voter-1").HTTPURL)
	page.waitForText("#summary.warning", "with a quorum; no answer from voter-4, voter-5")
	page.waitForText("#members", "3 of 5 voters alive", "voter-4, voter-5")
	page.waitForText("#remedy", "Start or replace voter-4, voter-5")
	page.checkLayout("missing-voters")

	requireNoError(t, cluster.Kill("voter-1", "voter-2", "voter-3"))
	// A voter whose runtime directory remains knows that it had a cluster.
	for _, voter := range cluster.ListMembers() {
		requireNoError(t, localcluster.EmptyDirectory(voter.RuntimeDirectory))
	}
	requireNoError(t, cluster.Wipe(cluster.ListMembers().ListNames()...))
	page.waitForText("#summary.error", "await the creation of a cluster")
	page.checkLayout("awaits-creation")
}

func TestDashboardShowsAWaitingReplacement(t *testing.T) {
	t.Parallel()
	cluster := startPlannedCluster(t, planCluster(t, localcluster.Config{VoterCount: 3}))
	replaced, address := cluster.GetMember("voter-3"), netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), uint16(reserveBasePort(t, 1)))
	page := openPage(t, cluster.GetMember("voter-1").HTTPURL)
	page.waitForCondition(`document.querySelectorAll('#assignments [data-heading="Directory ID"]:not(:empty)').length === 3`)
	requireNoError(t, cluster.Kill(replaced.Name))
	page.waitForText("#remedy", "Start or replace voter-3")

	arguments := replaced.PlanMove(address, false).Command
	replacement := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	requireNoError(t, replacement.Start())
	t.Cleanup(func() { _ = replacement.Wait() })
	page.waitForText("#remedy", "quorlog voters assign voter-3 --address "+address.String())
	page.waitForText("#members", "2 of 3 voters alive", "learner: voter-3 at "+address.String())
	page.waitForText("#assignments", "voter-3\t2\t"+replaced.Address)
	if text := strings.ToLower(page.getText("main")); strings.Contains(text, "start or replace") || strings.Contains(text, "start voter-3") {
		t.Errorf("the page advises starting the replaced voter:\n%s", text)
	}
	page.checkLayout("replacement")
}
