package chaos

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/quorlog/quorlog/internal/testing/chaos/clockfault"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

const year = 365 * 24 * time.Hour

// stepClock adds offset to the members' wall clocks. Their monotonic clocks are unchanged.
func stepClock(offset time.Duration) fault {
	return fault{name: fmt.Sprintf("step clock by %v", offset), start: setClockOffset(offset), stop: setClockOffset(0), stepsClock: true}
}

func setClockOffset(offset time.Duration) memberAction {
	return applyToEach(func(r *run, member localcluster.Member) error {
		for {
			err := r.runWhilePaused(member.Name, func() error { return clockfault.SetOffset(member.PID, offset) })
			if !errors.Is(err, clockfault.ErrThreadAtEntry) {
				return err
			}
			time.Sleep(pollInterval)
		}
	})
}

// runWhilePaused calls action while all threads of the member are stopped.
func (r *run) runWhilePaused(name string, action func() error) error {
	ctx, cancel := context.WithTimeout(r.ctx, progressTimeout)
	defer cancel()
	err := errors.Join(r.cluster.Pause(name), r.cluster.WaitUntilPaused(ctx, name))
	if err == nil {
		err = action()
	}
	return errors.Join(err, r.cluster.Resume(name))
}
