package chaos

import (
	"fmt"
	"time"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/localcluster"
	"github.com/quorlog/quorlog/internal/service"
)

// stableDuration is how long the reaction to a mistake must last, so that a state of start-up does not pass for it.
const stableDuration = 3 * time.Second

// waitUntilStable waits until observe has returned one state, and no error, for stableDuration.
func (r *run) waitUntilStable(description string, observe func() (state string, err error)) error {
	var lastState string
	changeTime := time.Now()
	return r.waitUntil(description, func() error {
		state, err := observe()
		if err != nil || state != lastState {
			lastState, changeTime = state, time.Now()
		}
		if elapsed := time.Since(changeTime); err == nil && elapsed < stableDuration {
			return fmt.Errorf("%q has lasted only %v", state, elapsed)
		}
		return err
	})
}

// expectRejectedDirectory waits until each of the voters has exited, or is not ready and says why.
func expectRejectedDirectory(voters selector) step {
	return expectEach(voters, func(r *run, member localcluster.Member) error {
		return r.waitUntilStable(member.Name+" exited or waiting with a warning", func() (string, error) {
			if !r.cluster.IsRunning(member.Name) {
				return "exited", nil
			}
			return "waiting", needsOperator.checkMember(r.ctx, member)
		})
	})
}

// expectOneNameHolder waits until one of the two machines of each voter is ready, and the other is not.
func expectOneNameHolder(voters selector) step {
	return expectEach(voters, func(r *run, original localcluster.Member) error {
		return r.waitUntilStable("one ready machine named "+original.Name, func() (string, error) {
			var readyNames []string
			for _, machine := range []localcluster.Member{original, r.secondMachines[original.Name].Member} {
				if isRecovered.checkMember(r.ctx, machine) == nil {
					readyNames = append(readyNames, machine.Name)
				}
			}
			if len(readyNames) != 1 {
				return "", fmt.Errorf("the ready machines are %q", readyNames)
			}
			return readyNames[0], nil
		})
	})
}

// expectUndoneMistakes waits until those of the voters that had a mistake are ready and current.
// Readiness alone proves nothing: a voter may not know yet that a duplicate took its name.
func expectUndoneMistakes(voters selector) step {
	return func(r *run) error {
		names := filterNames(voters(r), func(name string) bool { return r.disks[name].hasMistake })
		if len(names) == 0 {
			return nil
		}
		var endOffset event.Offset
		if err := chainSteps(expectProgress, func(r *run) error {
			return r.useClient(progressTimeout, func(reader *client.Client) error {
				page, err := reader.Read(r.ctx, client.ReadRequest{Limit: 1, Consistency: client.ConsistencyLeader})
				endOffset = page.EndOffset
				return err
			})
		})(r); err != nil {
			return err
		}
		isCurrent := statusCondition{"ready and current", func(s service.Status) bool { return isRecovered.isMet(s) && s.EndOffset >= endOffset }}
		return expectEach(selectNames(names...), func(r *run, member localcluster.Member) error {
			r.disks[member.Name].hasMistake = false
			return r.waitForStatus(member, isCurrent)
		})(r)
	}
}
