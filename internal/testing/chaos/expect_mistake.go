package chaos

import (
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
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

// expectFirstNameHolder requires that the voters stay ready, and that their second machines are learners.
func expectFirstNameHolder(voters selector) step {
	return composeSteps(expectOneNameHolder(voters), expectEach(voters, func(r *run, original localcluster.Member) error {
		return errors.Join(isRecovered.checkMember(r.ctx, original), r.waitForStatus(r.secondMachines[original.Name].Member, isLearner))
	}))
}

// expectSecondNameHolder is expectOneNameHolder, and requires that the ready machine is the second.
func expectSecondNameHolder(voters selector) step {
	return composeSteps(expectOneNameHolder(voters), expectEach(voters, func(r *run, original localcluster.Member) error {
		if err := isRecovered.checkMember(r.ctx, r.secondMachines[original.Name].Member); err != nil {
			return fmt.Errorf("the second machine of %s has lost the name: %w", original.Name, err)
		}
		return nil
	}))
}

// expectUndoneMistakes waits until those of the voters that had a mistake are ready, and have
// committed a later append. Readiness alone proves nothing: a voter may not know yet that a
// duplicate got its slot. Like an operator, it assigns a voter whose status asks for that.
func expectUndoneMistakes(voters selector) step {
	return func(r *run) error {
		names := filterNames(voters(r), func(name string) bool { return r.disks[name].hasMistake })
		if len(names) == 0 {
			return nil
		}
		var laterAppend *client.Receipt
		requestID := rand.Text()
		err := r.useClient(time.Second, func(producer *client.Client) error {
			return r.waitUntil(strings.Join(names, ", ")+" ready and current", func() error {
				if err := assignLearners(r, names); err != nil {
					return err
				}
				if laterAppend == nil {
					receipt, err := producer.Append(r.ctx, requestID, client.Event{Data: []byte("probe")})
					if err != nil {
						return err
					}
					laterAppend = &receipt
				}
				isCurrent := statusCondition{isMet: func(s service.Status) bool { return isRecovered.isMet(s) && s.EndOffset > laterAppend.Offset }}
				return applyToEach(func(r *run, member localcluster.Member) error { return isCurrent.checkMember(r.ctx, member) })(r, names)
			})
		})
		for _, name := range names {
			r.disks[name].hasMistake = false
		}
		return err
	}
}

var assignLearners = applyToEach(func(r *run, member localcluster.Member) error {
	if isLearner.checkMember(r.ctx, member) == nil {
		return r.assignVoter(member.Name, member.Address)
	}
	return nil
})
