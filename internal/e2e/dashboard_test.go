//go:build integration

package e2e

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/go-rod/rod"
	"github.com/go-rod/rod/lib/launcher"
	"github.com/go-rod/rod/lib/proto"
)

// openPage loads url in headless Chromium. The test fails on an uncaught exception, and on any
// request to another origin.
func openPage(t *testing.T, url string) *rod.Page {
	executable, err := exec.LookPath("chromium")
	requireNoError(t, err)
	chromium := launcher.New().Bin(executable).Leakless(false).NoSandbox(os.Geteuid() == 0).Set("disable-component-update").Set("disable-quic").Set("disable-gpu")
	browser := rod.New().ControlURL(chromium.MustLaunch()).MustConnect()
	page := browser.MustIgnoreCertErrors(true).MustPage()
	var listener sync.WaitGroup
	listener.Go(page.Context(t.Context()).EachEvent(func(thrown *proto.RuntimeExceptionThrown) {
		t.Errorf("uncaught exception: %s", thrown.ExceptionDetails.Exception.Description)
	}, func(sent *proto.NetworkRequestWillBeSent) {
		if !strings.HasPrefix(sent.Request.URL, url) {
			t.Errorf("the page requested %s", sent.Request.URL)
		}
	}))
	t.Cleanup(func() {
		listener.Wait()
		browser.MustClose()
		chromium.Cleanup()
	})
	return page.MustNavigate(url).MustWaitLoad()
}

func waitForText(t *testing.T, page *rod.Page, selector string, expected ...string) {
	t.Helper()
	waitUntil(t, func() error { return checkContains(page.MustElement(selector).MustText(), expected...) })
}

func TestDashboardShowsAFailoverAndWorksWithoutAQuorum(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	gateway := cluster.GetMember("gateway-1")
	page := openPage(t, gateway.HTTPURL)
	oldLeader, _ := cluster.findLeader()
	waitForText(t, page, "#summary", oldLeader+" leads term")
	waitForText(t, page, "#members", "5 of 5 voters alive", "2 of 2 followers alive", "2 of 2 gateways alive")
	appendCount := 0
	waitUntil(t, func() error {
		appendCount++
		requireStatusCode(t, postEvent(t, gateway, fmt.Sprint("event-", appendCount)), http.StatusCreated)
		if rate := page.MustElement("#rate").MustText(); rate == "" || rate == "0" {
			return fmt.Errorf("rate is %q, expected a positive number", rate)
		}
		return checkContains(page.MustElement("#latency").MustText(), "p99")
	})
	requireStatusCode(t, sendHTTP(t, http.MethodPut, gateway.HTTPURL+"/v1/cursors/billing", "", `{"next_offset": 1}`), http.StatusOK)
	waitForText(t, page, "#cursors", fmt.Sprintf("billing\t1\t%d", appendCount-1))

	requireNoError(t, cluster.Kill(oldLeader))
	newLeader, replicas := cluster.findLeader()
	waitForText(t, page, "#summary", newLeader+" leads term")
	waitForText(t, page, "#elections", "suspected "+oldLeader, "phi", "kernel", newLeader+" won")
	waitForText(t, page, "#detection", oldLeader+"\tdead")
	waitForText(t, page, "#replicas", oldLeader+"\tunreachable", fmt.Sprintf("follower-1\tserving\t%d\t0", appendCount))

	requireNoError(t, cluster.Kill(slices.DeleteFunc(replicas, func(name string) bool { return name == oldLeader })[:2]...))
	page.MustReload()
	waitForText(t, page, "#summary", "No quorum: waiting for", oldLeader)
	waitForText(t, page, "#members", "2 of 5 voters alive")

	requireNoError(t, cluster.Kill(gateway.Name))
	waitForText(t, page, "#error", "Cannot refresh")
}
