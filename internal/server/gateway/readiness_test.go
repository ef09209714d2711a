package gateway

import (
	"testing"

	"github.com/quorlog/quorlog/internal/base/service"
)

func TestSlowGatewayLeavesServiceOnlyIfHalfOfItsZoneRemains(t *testing.T) {
	newGateway := func(name, zone string, state service.Liveness, causes ...service.ImpairmentCause) (gateway service.Member) {
		gateway.Name, gateway.Role, gateway.Zone, gateway.State = name, service.RoleGateway, zone, state
		for _, cause := range causes {
			gateway.Impairments = append(gateway.Impairments, service.Impairment{Cause: cause, Reporter: name})
		}
		return gateway
	}
	healthy := newGateway("healthy", "a", service.Alive)
	for name, test := range map[string]struct {
		others   []service.Member
		expected bool
	}{
		"healthy peer":         {[]service.Member{healthy}, true},
		"draining peer":        {[]service.Member{newGateway("peer", "a", service.Alive, service.ImpairmentDraining)}, false},
		"dead peer":            {[]service.Member{newGateway("peer", "a", service.Dead)}, false},
		"peer of another zone": {[]service.Member{newGateway("peer", "b", service.Alive)}, false},
		"slow majority":        {[]service.Member{healthy, newGateway("peer", "a", service.Alive, service.ImpairmentSlow)}, false},
	} {
		if actual := canLeaveService("self", "a", append(test.others, newGateway("self", "a", service.Alive))); actual != test.expected {
			t.Errorf("%s: canLeaveService is %t, expected %t", name, actual, test.expected)
		}
	}
}
