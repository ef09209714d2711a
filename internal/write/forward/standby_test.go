package forward

import (
	"fmt"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/service"
)

func TestStandbyRelayTakesOnlyFrequentAppends(t *testing.T) {
	h := newRelayedHarness(t)
	interval := GetStandbyInterval(600)
	h.SetStandbyInterval(interval)
	for _, step := range []struct {
		delay       time.Duration
		destination string
	}{{0, "a"}, {interval - 1, testRelay}, {interval - 1, testRelay}, {interval, "a"}} {
		h.advanceTime(step.delay)
		requestID := fmt.Sprint(h.now)
		h.submitAppends(requestID)
		h.answerCopy(h.requireSends(step.destination, requestID)[0], "")
		h.requireResult(requestID, "")
	}
}

func TestStandbyRelayNeedsManyGateways(t *testing.T) {
	for _, layout := range []struct{ gatewayCount, hostCount, expectedUserCount int }{{200, 20, 180}, {200, 100, 200 - maxRelayCount}, {200, 200, 200 - maxRelayCount}, {maxRelayCount, 2, 0}} {
		userCount, gateways := 0, makeGateways(layout.gatewayCount, layout.hostCount)
		for _, gateway := range gateways {
			if SelectStandbyRelay(gateway.Name, gateways, nil).Name != "" {
				userCount++
			}
		}
		if userCount != layout.expectedUserCount {
			t.Errorf("%d gateways have a standby relay in %+v", userCount, layout)
		}
	}
}

func makeGateways(gatewayCount, hostCount int) (gateways []service.Endpoint) {
	for i := range gatewayCount {
		gateways = append(gateways, service.Endpoint{Name: fmt.Sprint("gateway-", i), Address: fmt.Sprintf("host-%d:%d", i%hostCount, i)})
	}
	return gateways
}
