package chaos

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/localcluster"
	"github.com/quorlog/quorlog/internal/segment"
)

// step is one part of a scenario. An error fails the run and skips the remaining steps.
type step func(r *run) error

func chainSteps(steps ...step) step {
	return func(r *run) error {
		for _, current := range steps {
			if err := context.Cause(r.ctx); err != nil {
				return err
			}
			if err := current(r); err != nil {
				return err
			}
		}
		return nil
	}
}

func repeatSteps(count int, steps ...step) step {
	var repeated []step
	for range count {
		repeated = append(repeated, steps...)
	}
	return chainSteps(repeated...)
}

// repeatForEach runs a step for one member after the other.
func repeatForEach(members selector, buildStep func(member selector) step) step {
	return func(r *run) error {
		var steps []step
		for _, name := range members(r) {
			steps = append(steps, buildStep(selectNames(name)))
		}
		return chainSteps(steps...)(r)
	}
}

func sleepFor(duration time.Duration) step {
	return func(r *run) error {
		select {
		case <-time.After(duration):
		case <-r.ctx.Done():
		}
		return context.Cause(r.ctx)
	}
}

// injectFault starts a fault that lasts until healMembers or the end of the scenario.
func injectFault(injected fault, members selector) step {
	return func(r *run) error { return r.injectFault(injected, members(r)) }
}

// injectFor starts a fault, and heals it after duration.
func injectFor(duration time.Duration, injected fault, members selector) step {
	return chainSteps(injectFault(injected, members), sleepFor(duration), func(r *run) error {
		newest := r.activeFaults[len(r.activeFaults)-1:]
		return r.healFaults(newest, newest[0].names)
	})
}

// healMembers ends every fault of the members.
func healMembers(members selector) step {
	return func(r *run) error { return r.healFaults(r.activeFaults, members(r)) }
}

// killPermanently kills members that the end of the scenario does not restart.
func killPermanently(members selector) step {
	return func(r *run) error {
		r.removedNames = append(r.removedNames, members(r)...)
		return r.injectFault(kill, members(r))
	}
}

// replayLog reads the whole log from each of the members at once, and records those views.
func replayLog(members selector) step {
	return func(r *run) error {
		var replays errgroup.Group
		for _, name := range members(r) {
			replays.Go(func() error {
				if err := r.load.ReplayLog(r.ctx, r.cluster.GetMember(name).Address); err != nil {
					return fmt.Errorf("replay from %s: %w", name, err)
				}
				return nil
			})
		}
		return replays.Wait()
	}
}

// appendSegment appends a segment's worth of the largest events, so that the voters have to seal
// a segment and allocate another even at a low rate.
func appendSegment(r *run) error { return r.appendBytes(segment.DefaultSegmentBytes) }

func (r *run) appendBytes(byteCount int) error {
	r.logf("append %d bytes", byteCount)
	return r.useClient(progressTimeout, func(connection *client.Client) error {
		data := make([]byte, client.MaxEventBytes)
		for range byteCount / len(data) {
			_, _ = rand.Read(data) // It never fails.
			if _, err := connection.Append(r.ctx, rand.Text(), client.Event{Data: data}); err != nil {
				return fmt.Errorf("append an event of %d bytes: %w", len(data), err)
			}
		}
		return nil
	})
}

// runCommand runs a client command of the quorlog binary, which must succeed.
func runCommand(arguments ...string) step {
	return func(r *run) error {
		r.logf("run    quorlog %v", arguments)
		command := exec.CommandContext(r.ctx, r.config.Executable, arguments...)
		command.Env = append(localcluster.FilterEnvironment(os.Environ()), "QUORLOG_CLUSTER_FILE="+r.cluster.ManifestPath())
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("quorlog %v: %w:\n%s", arguments, err, output)
		}
		return nil
	}
}
