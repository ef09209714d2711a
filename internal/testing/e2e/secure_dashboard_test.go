//go:build integration

package e2e

import (
	"fmt"
	"net/http"
	"path/filepath"
	"testing"

	"github.com/quorlog/quorlog/internal/security/credentials"
)

func (c testCluster) createTokenText(scope string) string {
	token, err := credentials.ReadTokenFile(c.createToken(scope))
	requireNoError(c.t, err)
	return token
}

// submitToken returns when the reload that signs in has ended, because the earlier document's elements become invalid.
func (p testPage) submitToken(token string) {
	p.t.Helper()
	p.waitForText("#sign-in", "needs a token")
	p.enterText("#token", token)
	p.MustEval(`() => { window.isBeforeSignIn = true; }`)
	p.clickElement("#sign-in button")
	p.waitForCondition(`!window.isBeforeSignIn && document.readyState === "complete"`)
}

// waitUntilSignedOut also requires that neither the document nor the tab's storage has any data.
func (p testPage) waitUntilSignedOut() {
	p.t.Helper()
	p.waitForText("#sign-in", "needs a token")
	p.waitForCondition(`sessionStorage.length === 0 && !/voter-1|gateway-1|payment-1/.test(document.body.innerHTML)`)
}

func TestDashboardAsksForATokenAndUsesItWithoutAQuorum(t *testing.T) {
	t.Parallel()
	cluster := startSecureCluster(t)
	token := cluster.createTokenText("monitor")
	requireNoError(t, cluster.Kill("voter-1", "voter-2"))
	page := openPage(t, cluster.GetMember("gateway-1").HTTPURL)
	page.submitToken(token)
	page.waitForText("#summary", "No quorum")
	page.waitForText("#replicas", "voter-1\tunreachable", "follower-1\tserving")

	// A member that starts without a voter has no list of tokens, and serves only a reduced status.
	requireNoError(t, cluster.Kill("voter-3"))
	requireNoError(t, cluster.Restart("gateway-1"))
	page.waitForText("#members", "The voters are unknown")
	page.waitForText("#remedy", "or repair the network")
	page.waitForText("#cursors-note", "Unknown")
	page.checkLayout("reduced-status")
}

func TestDashboardRemovesItsDataOnSignOutAndOnRevocation(t *testing.T) {
	t.Parallel()
	cluster := startSecureCluster(t)
	if code := cluster.sendHTTPS("gateway-1", "POST /v1/events", cluster.createToken("append"), "Idempotency-Key", "payment-1").StatusCode; code != http.StatusCreated {
		t.Fatalf("the append returned %d, expected 201", code)
	}
	page := openPage(t, cluster.GetMember("gateway-1").HTTPURL+"/?request_id=payment-1")
	page.waitUntilSignedOut()
	if text := page.getText("#error") + page.getText("#sign-in-error"); text != "" {
		t.Errorf("the sign-in form opens with the error %q", text)
	}
	page.checkLayout("sign-in")
	page.submitToken("mistyped €")
	page.waitForText("#sign-in-error", "malformed")

	page.submitToken(cluster.createTokenText("monitor"))
	page.waitForText("#lookup", "has 1 event, from offset 0", "needs the scope read")
	page.waitForText("#summary", "with a quorum")
	page.clickElement("#sign-out")
	page.waitUntilSignedOut()

	page.submitToken(cluster.createTokenText("read"))
	page.waitForText("#summary", "with a quorum")
	page.waitForText("#busiest-tokens-note", "need a token with the monitor scope")
	page.findEvents("Offset", "0")
	page.waitForText("#lookup-events", "Request ID\npayment-1", "Writer\nappend")
	cluster.runCommand("token", "revoke", "read")
	page.waitUntilSignedOut()
	page.waitForText("#sign-in-error", "revoked")
	page.checkLayout("revoked")
}

func TestDashboardFindsEventsWithATokenThatIsLimitedToATopic(t *testing.T) {
	t.Parallel()
	cluster := startSecureCluster(t)
	writerTokenPath, limitedTokenPath := cluster.createToken("append"), filepath.Join(t.TempDir(), "token")
	for _, topic := range []string{"payments", "scans"} {
		if code := cluster.sendHTTPS("gateway-1", "POST /v1/events?key=DE1&topic="+topic, writerTokenPath, "Idempotency-Key", topic).StatusCode; code != http.StatusCreated {
			t.Fatalf("the append to %s returned %d, expected 201", topic, code)
		}
	}
	cluster.runCommand("token", "create", "--name", "support", "--scope", "read", "--topics", "scans", "--output", limitedTokenPath)
	token, err := credentials.ReadTokenFile(limitedTokenPath)
	requireNoError(t, err)
	page := openPage(t, cluster.GetMember("follower-1").HTTPURL+"/?key=DE1")
	page.submitToken(token)
	page.waitForText("#lookup-error", "scans")

	page.enterText("#lookup-topic", "scans")
	page.clickElement("#lookup-submit")
	page.waitForText("#lookup", "1 event with the key", "Topic\nscans")
	page.findEvents("Request ID", "scans")
	page.waitForText("#lookup", "has 1 event, from offset 1", "Topic\nscans")
}

func TestDashboardShowsNoDataFromTheBackForwardCache(t *testing.T) {
	t.Parallel()
	cluster := startSecureCluster(t)
	cluster.sendHTTPS("gateway-1", "POST /v1/events", cluster.createToken("append"), "Idempotency-Key", "payment-1")
	pageURL := cluster.GetMember("gateway-1").HTTPURL + "/"
	page := openPage(t, pageURL)
	for name, endSession := range map[string]func(tokenName string){
		"sign-out": func(string) {
			page.clickElement("#sign-out")
			page.waitForText("#sign-out-note", "other members stay signed in")
		},
		"revocation": func(tokenName string) { cluster.runCommand("token", "revoke", tokenName) },
	} {
		// The browser may evict the page from its cache, and such an attempt shows nothing.
		for attempt, isRestored := 0, false; !isRestored; attempt++ {
			if attempt == 5 {
				t.Fatalf("the page never returned from the cache after a %s", name)
			}
			tokenName := fmt.Sprintf("%s-%d", name, attempt)
			token, err := credentials.ReadTokenFile(cluster.issueToken("create --scope read --name " + tokenName))
			requireNoError(t, err)
			page.submitToken(token)
			page.findEvents("Offset", "0")
			page.waitForText("#lookup-events", "payment-1")
			// Only a page that returns from the cache still has this listener.
			page.MustEval(`() => addEventListener("pageshow", () => { localStorage.restoredText = document.body.checkVisibility() ? document.body.innerText : ""; })`)
			page.MustNavigate(pageURL + "?other").MustWaitLoad()
			page.waitForText("#summary", "with a quorum")
			endSession(tokenName)
			page.waitUntilSignedOut()
			page.MustEval(`() => { localStorage.clear(); history.back(); }`)
			page.waitForCondition(`location.search !== "?other" && document.body.checkVisibility()`)
			page.waitUntilSignedOut()
			restoredText := page.MustEval(`() => localStorage.getItem("restoredText")`)
			if isRestored = !restoredText.Nil(); isRestored && restoredText.Str() != "" {
				t.Fatalf("after a %s, the cached page showed:\n%s", name, restoredText.Str())
			}
		}
	}
}
