//go:build integration

package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

func TestDashboardFindsEventsAndShowsThemAsText(t *testing.T) {
	t.Parallel()
	const (
		markup    = `<img src=x onerror="throw 1">`
		requestID = "scan/ü 1+?#%" + markup
		key       = "DE 1+2&ü"
	)
	cluster := startDashboardCluster(t)
	events := []client.Event{
		{Key: []byte(markup), Data: []byte(`{"cents":9007199254740993,"note":"</dd><script>"}`), Headers: []client.Header{{Name: markup, Value: []byte("Köln")}}},
		{Data: []byte{0xff, 0, 1}},
		{Key: []byte(key + "0"), Data: []byte(strings.Repeat("x", 5000) + "end")},
	}
	producer := connectClient(t, client.Config{Servers: cluster.ListMembers().ListAddresses()})
	_, err := producer.Append(newWaitContext(t), requestID, events...)
	requireNoError(t, err)
	for index := range 25 {
		_, err := producer.Append(newWaitContext(t), fmt.Sprint("scan-", index), client.Event{Topic: fmt.Sprint("scans-", index%5), Key: []byte(key), Data: fmt.Append(nil, "depot ", index)})
		requireNoError(t, err)
	}
	page := openPage(t, cluster.GetMember("follower-1").HTTPURL)

	page.findEvents("Request ID", requestID)
	page.waitForText("#lookup-status", "has 3 events, from offset 0")
	page.waitForText("#lookup-events", "Request ID\n"+requestID, "Key\n"+markup, markup+": Köln", string(events[0].Data), "3 bytes in base64: /wAB")
	page.waitForElementCount("#lookup-events dl", 3)
	page.waitForElementCount("#lookup :is(img, script)", 0)
	page.checkLayout("request-id")
	page.clickElement("#lookup-events button")
	page.waitForText("#lookup-events", string(events[2].Data))
	page.waitForCondition(`document.activeElement.matches("#lookup-events bdi")`)
	page.findEvents("Request ID", "absent")
	page.waitForText("#lookup-status", `No append with the request ID "absent"`)

	page.findEvents("Offset", "7")
	page.waitForText("#lookup-events", "Offset\n7", "Data\ndepot 4")
	page.findEvents("Offset", "1,000")
	page.waitForText("#lookup-status", "No event has committed at offset 1000")
	page.findEvents("Offset", "-1")
	page.waitForText("#lookup-error", "an offset is an integer")

	page.findEvents("Key", key)
	page.waitForText("#lookup", "20 events with the key", "the rest of the log is not searched yet", "Continue")
	page.clickElement("#lookup-continue")
	page.waitForText("#lookup", `25 events with the key "`+key+`" in the whole log`, "Topic\nscans-4", "depot 24")
	page.waitForElementCount("#lookup-events dl", 25)
	page.waitForCondition(`document.activeElement.matches("#lookup-events dl:last-child")`)
	page.enterText("#lookup-topic", "scans-1")
	page.clickElement("#lookup-submit")
	page.MustReload()
	page.waitForText("#lookup-status", `5 events with the key "`+key+`" in the whole topic`)
	page.waitForElementCount("#lookup-events dl", 5)
	page.checkLayout("key")
	page.findEvents("Offset", "3")
	page.waitForText("#lookup-status", "The event at offset 3 is not in the topic scans-1")
	page.enterText("#lookup-topic", "")

	requireNoError(t, cluster.Kill("voter-1", "voter-2"))
	page.waitForText("#summary", "No quorum")
	page.findEvents("Offset", "8")
	page.waitForText("#lookup-events", "Data\ndepot 5")
	page.findEvents("Key", markup)
	page.waitForText("#lookup", "1 event with the key", "Köln", "The lookup is incomplete")
	page.findEvents("Request ID", "scan-1")
	page.waitForText("#lookup-error", "The lookup is incomplete")
}

func TestDashboardStatesWhatATrimHasRemoved(t *testing.T) {
	t.Parallel()
	cluster := startDashboardCluster(t)
	gateway := cluster.GetMember("gateway-1")
	cluster.waitForStatus(func(s service.Status) bool { return s.FeatureLevel >= wire.FeatureLevel5 }, cluster.ListMembers().ListNames()...)
	putCursor(t, gateway, "billing", 0)
	_, err := connectToMember(t, gateway).Append(newWaitContext(t), "trimmed", make([]client.Event, 1200)...)
	requireNoError(t, err)
	putCursor(t, gateway, "analytics", int(cluster.appendKeyedEvent("kept")))
	cluster.runTrim("--before", "1200", "--pass-cursor", "billing")
	cluster.waitForStatus(func(s service.Status) bool { return s.StartOffset == 1200 }, gateway.Name)
	page := openPage(t, gateway.HTTPURL)

	page.findEvents("Request ID", "trimmed")
	page.waitForText("#lookup-status", "or a trim has removed it with the events before offset 1200")
	page.findEvents("Key", "parcel")
	page.waitForText("#lookup-status", "1 event with the key", "from offset 1,200; a trim has removed all earlier events")
	page.waitForText("#cursors", "billing\t0\tpassed by a trim", "analytics\t1,200\t1")
	page.enterText("#cursors-filter", "1200")
	page.waitForText("#cursors-note", "matches 1 of 2")
}
