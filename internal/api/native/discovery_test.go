package nativeapi

import (
	"slices"
	"testing"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

func TestDiscoveryOmitsDeadAndSlowGateways(t *testing.T) {
	newMember := func(address string, role service.Role, state service.Liveness, causes ...service.ImpairmentCause) service.Member {
		member := service.Member{Address: address, Role: role, State: state}
		for _, cause := range causes {
			member.Impairments = append(member.Impairments, service.Impairment{Cause: cause})
		}
		return member
	}
	sample := new(discoveryCache).getSample(servicetest.Member{Members: []service.Member{
		newMember("healthy", service.RoleGateway, service.Alive),
		newMember("dead", service.RoleGateway, service.Dead),
		newMember("slow", service.RoleGateway, service.Alive, service.ImpairmentSlow),
		newMember("without-udp", service.RoleGateway, service.Alive, service.ImpairmentUDPBlocked),
		newMember("slow-voter", service.RoleVoter, service.Alive, service.ImpairmentSlow),
	}}, nil)
	for role, expected := range map[service.Role][]string{service.RoleGateway: {"healthy", "without-udp"}, service.RoleVoter: {"slow-voter"}} {
		if actual := slices.Sorted(slices.Values(sample.Addresses[role])); !slices.Equal(actual, expected) {
			t.Errorf("the sample has the %ss %q, expected %q", role, actual, expected)
		}
	}
}
