//go:build integration

package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/go-rod/rod"
	"github.com/go-rod/rod/lib/launcher"
	"github.com/go-rod/rod/lib/proto"
)

// nonLocalHost resolves to 127.0.0.1 in the browser, which treats it as a remote site without TLS.
const nonLocalHost = "dashboard.test"

// testPage is a browser tab whose methods fail the test instead of returning errors.
type testPage struct {
	*rod.Page
	t *testing.T
}

// openPage loads pageURL in headless Chromium. The test fails on an uncaught exception, and on any
// request outside the path of pageURL.
func openPage(t *testing.T, pageURL string) testPage {
	executable, err := exec.LookPath("chromium")
	requireNoError(t, err)
	chromium := launcher.New().Bin(executable).Leakless(false).NoSandbox(os.Geteuid() == 0).Set("disable-component-update").Set("disable-quic").Set("disable-gpu").
		Set("hide-scrollbars").Set("no-proxy-server").Set("host-resolver-rules", "MAP "+nonLocalHost+" 127.0.0.1", "MAP * ~NOTFOUND", "EXCLUDE 127.0.0.1")
	browser := rod.New().WithPanic(func(err any) { t.Fatal(err) }).ControlURL(chromium.MustLaunch()).MustConnect()
	page := browser.MustIgnoreCertErrors(true).MustPage()
	allowedPrefix, _, _ := strings.Cut(pageURL, "?")
	var listener sync.WaitGroup
	listener.Go(page.Context(t.Context()).EachEvent(func(thrown *proto.RuntimeExceptionThrown) {
		t.Errorf("uncaught exception: %s", thrown.ExceptionDetails.Exception.Description)
	}, func(sent *proto.NetworkRequestWillBeSent) {
		if !strings.HasPrefix(sent.Request.URL, allowedPrefix) {
			t.Errorf("the page requested %s", sent.Request.URL)
		}
	}))
	t.Cleanup(func() {
		listener.Wait()
		browser.MustClose()
		chromium.Cleanup()
	})
	return testPage{page.MustNavigate(pageURL).MustWaitLoad(), t}
}

// getText returns the visible text of the first match of selector. It is empty while the page reloads.
func (p testPage) getText(selector string) string {
	result, err := p.Eval(`selector => [document.querySelector(selector)].find(element => element?.checkVisibility())?.innerText ?? ""`, selector)
	if err != nil {
		return ""
	}
	return result.Value.Str()
}

func (p testPage) waitForText(selector string, expected ...string) {
	p.t.Helper()
	waitUntil(p.t, func() error { return checkContains(p.getText(selector), expected...) })
}

// waitForCondition takes a JavaScript expression.
func (p testPage) waitForCondition(condition string) {
	p.t.Helper()
	waitUntil(p.t, func() error {
		result, err := p.Eval("() => Boolean(" + condition + ")")
		if err == nil && !result.Value.Bool() {
			return fmt.Errorf("expected %s in:\n%s", condition, p.getText("body"))
		}
		return err
	})
}

func (p testPage) waitForElementCount(selector string, expected int) {
	p.t.Helper()
	p.waitForCondition(fmt.Sprintf("document.querySelectorAll(%q).length === %d", selector, expected))
}

func (p testPage) enterText(selector, text string) {
	p.Timeout(waitTimeout).MustElement(selector).MustWaitVisible().MustSelectAllText().MustInput(text)
}

func (p testPage) clickElement(selector string) {
	p.Timeout(waitTimeout).MustElement(selector).MustClick()
}

// findEvents submits the lookup form. kind is the label of an option.
func (p testPage) findEvents(kind, value string) {
	p.enterText("#lookup-value", value)
	p.MustElement("#lookup-kind").MustSelect(kind)
	p.clickElement("#lookup-submit")
}

// checkLayout fails if anything is cut off at the width of a phone, a tablet or a desktop. It saves
// a screenshot of each, which `go test -artifacts` keeps.
func (p testPage) checkLayout(name string) {
	p.t.Helper()
	for _, width := range []int{360, 820, 1280} {
		p.MustSetViewport(width, 800, 1, false)
		overflowing := p.MustEval(`() => [...document.querySelectorAll("html, body :not(input, svg *)")]
			.filter(element => element.scrollWidth > element.clientWidth + 1).map(element => element.outerHTML.slice(0, 80))`).Arr()
		if len(overflowing) > 0 {
			p.t.Errorf("at a width of %d px, these elements overflow: %v", width, overflowing)
		}
		screenshot, err := p.Screenshot(false, &proto.PageCaptureScreenshot{CaptureBeyondViewport: true})
		requireNoError(p.t, err)
		requireNoError(p.t, os.WriteFile(filepath.Join(p.t.ArtifactDir(), fmt.Sprintf("%s-%d.png", name, width)), screenshot, 0o644))
	}
}
