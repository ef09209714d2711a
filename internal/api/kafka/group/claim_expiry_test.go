package kafkagroup

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
)

// expectState checks the listing, the description, and that only an empty group accepts a commit from outside.
func (f fixture) expectState(expected state) {
	f.t.Helper()
	statesByName, listError := f.ListGroupStates(f.t.Context(), []string{"g"})
	described, describeError := f.DescribeGroup(f.t.Context(), "g")
	if statesByName["g"] != string(expected) || described.State != string(expected) || listError != nil || describeError != nil {
		f.t.Errorf("the group is listed as %q and described as %q, with the errors %v and %v; expected %q", statesByName["g"], described.State, listError, describeError, expected)
	}
	var expectedError error
	if expected != stateEmpty {
		expectedError = kerr.UnknownMemberID
	}
	f.expectError(f.admitCommit(Sender{GroupName: "g", Generation: -1})(), expectedError)
}

func TestGroupOfLostCoordinatorIsEmptyOnlyAfterTheRejoinTimeout(t *testing.T) {
	for _, successorName := range []string{"a", "b"} {
		runWithGroup(t, func(f fixture, _ Sender) {
			f.Close()
			successor := newFixture(f.t, f.config.Store, successorName)
			go successor.RunClaimExpiry(f.t.Context())
			successor.expectState(statePreparing)
			time.Sleep(sessionTimeout + rebalanceTimeout)
			successor.expectState(statePreparing)
			time.Sleep(3 * claimExpiryInterval)
			successor.expectState(stateEmpty)
		})
	}
}

func TestClaimOfRunningGroupDoesNotExpire(t *testing.T) {
	runWithGroup(t, func(f fixture, first Sender) {
		go f.RunClaimExpiry(f.t.Context())
		go newFixture(f.t, f.config.Store, "b", "a").RunClaimExpiry(f.t.Context())
		for range 2 * rebalanceTimeout / time.Second {
			time.Sleep(time.Second)
			f.expectHeartbeat(first, nil)
		}
		f.expectState(stateStable)
	})
}

func TestLeavingConsumersDoNotChangeTheRejoinDeadlineOfOthers(t *testing.T) {
	runWithGroup(t, func(f fixture, _ Sender) {
		const joinCount, joinInterval = 3, (sessionTimeout + rebalanceTimeout) / 3
		f.Close()
		successor := newFixture(f.t, f.config.Store, "b")
		go successor.RunClaimExpiry(f.t.Context())
		for range joinCount {
			joined := successor.syncSender(<-successor.startJoin(f.t.Context(), Sender{}, nil))
			f.expectError(successor.LeaveGroup(f.t.Context(), joined), nil)
			time.Sleep(joinInterval)
			successor.expectState(statePreparing)
		}
		time.Sleep((joinCount + 2) * claimExpiryInterval)
		successor.expectState(stateEmpty)
	})
}
