package forward

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/service"
)

func TestRelaysShareTheHostUnlessLoneGatewaysAreJoined(t *testing.T) {
	for _, layout := range []struct {
		hostCount          int
		joinsLoneGateways  bool
		expectedRelayCount int
	}{{1, false, 7}, {20, false, 20}, {100, false, 100}, {200, false, 200}, {100, true, 100}, {150, true, 54}, {200, true, 7}} {
		gateways := makeGateways(200, layout.hostCount)
		groups, relayCount := GroupGateways(gateways, layout.joinsLoneGateways), 0
		for _, gateway := range gateways {
			if relay := groups.SelectRelay(gateway.Name); relay.Name == "" {
				relayCount++
			} else if groups.SelectRelay(relay.Name).Name != "" || !layout.joinsLoneGateways && relay.GetHost() != gateway.GetHost() {
				t.Fatalf("%+v: %v selected %v", layout, gateway, relay)
			}
		}
		if writerCount := groups.CountWriters(gateways[0].Name); relayCount != layout.expectedRelayCount || writerCount != relayCount {
			t.Errorf("%+v has %d relays and %d writers", layout, relayCount, writerCount)
		}
		if relay, writerCount := groups.SelectRelay("follower"), groups.CountWriters("follower"); relay.Name != "" || writerCount != 0 {
			t.Errorf("%+v: a follower has the relay %q and %d writers, expected none", layout, relay.Name, writerCount)
		}
	}
}

func TestHostAgreesOnTheReplacementOfAnAvoidedRelay(t *testing.T) {
	gateways := makeGateways(15, 1)
	groups := GroupGateways(gateways, false)
	var avoidedNames []string
	for expectedUserCount := len(gateways) - 1; expectedUserCount > 0; expectedUserCount-- {
		userCounts, relayName := map[string]int{}, ""
		for _, gateway := range gateways {
			if name := groups.SelectRelay(gateway.Name, avoidedNames...).Name; name != "" && !slices.Contains(avoidedNames, gateway.Name) {
				relayName = name
				userCounts[name]++
			}
		}
		if userCounts[relayName] != expectedUserCount || slices.Contains(avoidedNames, relayName) {
			t.Fatalf("without %v, the relays have the user counts %v, expected one with %d", avoidedNames, userCounts, expectedUserCount)
		}
		avoidedNames = append(avoidedNames, relayName)
	}
}

func TestWritersShareSmallWritesOnlyWhileLeaderIsBusy(t *testing.T) {
	h, view := newConnectedHarness(t), makeView(1, "a")
	view.IsBusy = true
	h.ReceiveAnnouncement(h.now, "a", view)
	for writerCount, expected := range map[int]time.Duration{0: 0, 200: 8 * time.Millisecond, 5000: maxFlushInterval} {
		h.SetWriterCount(writerCount)
		if during, after := h.GetSmallWriteInterval(h.now), h.GetSmallWriteInterval(h.now.Add(busyDuration)); during != expected || after != 0 {
			t.Errorf("%d writers have an interval of %v while the leader is busy and %v afterwards, expected %v and 0", writerCount, during, after, expected)
		}
	}
}

func makeGateways(gatewayCount, hostCount int) (gateways []service.Endpoint) {
	for i := range gatewayCount {
		gateways = append(gateways, service.Endpoint{Name: fmt.Sprint("gateway-", i), Address: fmt.Sprintf("host-%d:%d", i%hostCount, i)})
	}
	return gateways
}
