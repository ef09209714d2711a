package client_test

import (
	"testing"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

func TestReadsPreferAFollowerToAConfiguredVoter(t *testing.T) {
	// The members differ in the length of their logs, which tells them apart.
	const voterEventCount, followerEventCount = 2, 1
	for name, test := range map[string]struct {
		config            client.Config
		isFollowerStopped bool
		expectedCount     int
	}{
		"default":           {expectedCount: followerEventCount},
		"stopped follower":  {isFollowerStopped: true, expectedCount: voterEventCount},
		"without discovery": {config: client.Config{DisableDiscovery: true}, expectedCount: voterEventCount},
	} {
		t.Run(name, func(t *testing.T) {
			startMember := func(eventCount int, member servicetest.Member) testServer {
				backend := replaceAppender(servicetest.FillLog(t, eventCount, 1, 10), nil)
				backend.Inspector = member
				return startServer(t, backend)
			}
			follower := startMember(followerEventCount, servicetest.Member{Status: service.Status{Role: service.RoleFollower}})
			voter := startMember(voterEventCount, servicetest.Member{
				Status:  service.Status{Role: service.RoleVoter},
				Members: []service.Member{{Role: service.RoleFollower, State: service.Alive, Address: follower.address}},
			})
			if test.isFollowerStopped {
				follower.stop()
			}
			page, err := newClient(t, test.config, voter.address).Read(t.Context(), client.ReadRequest{})
			if expectError(t, err, nil); len(page.Records) != test.expectedCount {
				t.Errorf("the page has %d records, expected %d", len(page.Records), test.expectedCount)
			}
		})
	}
}
