//go:build integration

package e2e

import (
	"fmt"
	"os"
	"testing"

	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

// hasGapInLine is a JavaScript function of a selector. It reports whether the line has resumed
// after the chart's last shaded interval, and whether no segment enters that interval.
const hasGapInLine = `(selector => {
	const line = document.querySelector(selector);
	const gap = [...line.parentNode.querySelectorAll(".gap")].at(-1).getBBox();
	const firstCommand = [...line.getAttribute("d").matchAll(/([ML])([\d.]+)/g)].find(command => command[2] > gap.x + 1);
	return gap.x > line.getBBox().x - 1 && firstCommand?.[1] === "M" && firstCommand[2] > gap.x + gap.width - 1;
})`

func TestDashboardShowsAnOutageOfItsOwnMember(t *testing.T) {
	t.Parallel()
	cluster := startDashboardCluster(t)
	load := cluster.startLoad()
	page := openPage(t, cluster.GetMember("gateway-1").HTTPURL)
	for _, outage := range []struct {
		name       string
		start, end func(...string) error
	}{{"killed", cluster.Kill, cluster.Restart}, {"paused", cluster.Pause, cluster.Resume}} {
		page.waitForText("#summary.healthy", "with a quorum")
		page.waitForText("#wait", "p99")
		page.waitForCondition(`parseInt(document.querySelector("#rate").textContent) > 0`)

		requireNoError(t, outage.start("gateway-1"))
		page.waitForText("#summary.error", "state is unknown")
		page.waitForText("#error", "Cannot refresh from gateway-1")
		page.waitForCondition(`document.querySelector("#age").textContent.match(/Data from (\d+) s ago/)[1] >= 5`)
		page.waitForElementCount(fmt.Sprintf("#other-members a[href=%q]", cluster.GetMember("gateway-2").HTTPURL), 1)
		page.waitForElementCount(fmt.Sprintf("#other-members a[href=%q]", cluster.GetMember("gateway-1").HTTPURL), 0)
		page.checkLayout(outage.name)

		requireNoError(t, outage.end("gateway-1"))
		page.waitForCondition(`["#rate-chart .committed", "#wait-chart .p99"].every` + hasGapInLine)
		page.waitForElementCount("#outage[hidden]", 1)
	}
	page.checkLayout("recovered")
	load.verifyTrace()
}

func TestDashboardChartsTheWaitBehindAStalledLeader(t *testing.T) {
	t.Parallel()
	// A single voter is not replaced, so the pause may last until the page has shown it.
	cluster := startPlannedCluster(t, planCluster(t, localcluster.Config{VoterCount: 1, FollowerCount: 1, GatewayCount: 2}))
	load := cluster.startLoad()
	page := openPage(t, cluster.GetMember("follower-1").HTTPURL)
	page.waitForText("#wait", "p50", "p99", "max")
	page.waitForText("#wait-source", "2 of 2 gateways")
	page.MustEval(`() => new MutationObserver(() => {
		const p99 = document.querySelector("#wait .p99")?.textContent.slice(4).replace(",", "") ?? 0;
		window.highestP99 = Math.max(window.highestP99 ?? 0, p99);
	}).observe(document.querySelector("#wait"), { childList: true })`)

	requireNoError(t, cluster.Pause("voter-1"))
	page.waitForText("#replicas", "voter-1\tunreachable")
	page.waitForElementCount("#summary.healthy", 0)
	requireNoError(t, cluster.Resume("voter-1"))

	// The pause has outlasted the 800 ms timeout of a status request.
	page.waitForCondition("window.highestP99 > 650")
	page.waitForText("#voter-names", "slow: voter-1")
	page.waitForText(`#health [data-key="voter-1"]`, "slow", "a status request")
	page.checkLayout("stalled-leader")
	load.verifyTrace()
}

// A real load is not steady on a busy machine, so this test gives the page's functions exact statuses.
func TestDashboardMeasuresByTheMembersClocks(t *testing.T) {
	t.Parallel()
	cluster := startPlannedCluster(t, planCluster(t, localcluster.Config{VoterCount: 1}))
	script, err := os.ReadFile("testdata/dashboard_measurements.js")
	requireNoError(t, err)
	for name, result := range openPage(t, cluster.GetMember("voter-1").HTTPURL).MustEval("async () => {" + string(script) + "}").Map() {
		if actual, expected := result.Get("actual").JSON("", ""), result.Get("expected").JSON("", ""); actual != expected {
			t.Errorf("%s: the result is %s, expected %s", name, actual, expected)
		}
	}
}
