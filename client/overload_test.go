package client

import (
	"slices"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/service"
)

func TestOnlyASustainedOverloadMovesAppendsToAnotherGateway(t *testing.T) {
	for _, testCase := range []struct {
		otherRole       Role
		refusalInterval time.Duration
		expected        []time.Duration
	}{
		{service.RoleGateway, maxRetryDelay, []time.Duration{2 * time.Second, 32 * time.Second}},
		{service.RoleGateway, 3 * maxRetryDelay, nil},
		{service.RoleVoter, maxRetryDelay, nil},
	} {
		servers := serverSet{servers: []server{{address: "a", role: service.RoleGateway}, {address: "b", role: testCase.otherRole}}}
		var moveTimes []time.Duration
		for start, elapsed := time.Now(), time.Duration(0); elapsed < time.Minute; elapsed += testCase.refusalInterval {
			if servers.recordOverload("a", start.Add(elapsed), 0) {
				moveTimes = append(moveTimes, elapsed)
			}
		}
		if !slices.Equal(moveTimes, testCase.expected) {
			t.Errorf("%+v: appends moved after %v", testCase, moveTimes)
		}
	}
}
