package member

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
)

// openHost returns a Host that is never served, and so contacts nobody.
func openHost(t *testing.T, config Config) *Host {
	t.Helper()
	host, err := Open(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(host.Close)
	return host
}

func TestOpenNamesTheFlagOfAPortInUse(t *testing.T) {
	host := openHost(t, makeVoterConfig())
	native, http := makeVoterConfig(), makeVoterConfig()
	native.ListenAddress, http.HTTPListenAddress = host.Config.AdvertiseAddress, strings.TrimPrefix(host.HTTPURL, "http://")
	for flag, config := range map[string]Config{"--listen: ": native, "--http-listen: ": http} {
		_, err := Open(config)
		requireErrorText(t, err, flag)
		requireErrorText(t, err, "choose another")
	}
}

func TestListEndpointsPrefersGossipToTheConfiguredVoters(t *testing.T) {
	host := openHost(t, makeVoterConfig())
	expected := []service.Endpoint{host.Config.Voters[2], {Name: "b", Address: host.Config.AdvertiseAddress}, host.Config.Voters[0]}
	if endpoints := host.ListEndpoints(service.RoleVoter); !slices.Equal(endpoints, expected) {
		t.Errorf("voters are %v, expected %v", endpoints, expected)
	}
	if endpoints := host.Membership.ListEndpoints(service.RoleVoter); !slices.Equal(endpoints, expected[1:2]) {
		t.Errorf("gossip's voters changed to %v", endpoints)
	}
}

func TestFollowerRefusesAppendsAndAttestations(t *testing.T) {
	config := makeVoterConfig()
	config.Role, config.Voters, config.JoinAddresses = service.RoleFollower, nil, []string{"127.0.0.1:1"}
	config.ClusterID = event.ClusterID{1}
	backend, _ := openHost(t, config).newBackend(Role{})
	var appendError error
	backend.Append(event.Append{}, time.Now(), func(_ event.Receipt, err error) { appendError = err })
	requireErrorText(t, appendError, "invalid_request: b is a follower")
	requireErrorText(t, appendError, "to a gateway or a voter")
	if err := backend.Attest(service.AttestNotRestored); !errors.Is(err, problem.InvalidRequest) {
		t.Errorf("Attest returned %v, expected invalid_request", err)
	}
}
