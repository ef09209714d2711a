package chaos

import (
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"

	"golang.org/x/sync/errgroup"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/storage/segment"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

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
		return r.runQuorlog([]string{"QUORLOG_CLUSTER_FILE=" + r.cluster.ManifestPath()}, arguments...)
	}
}

// runQuorlog runs the binary under test, with variables added to its environment.
func (r *run) runQuorlog(variables []string, arguments ...string) error {
	command := exec.CommandContext(r.ctx, r.config.Executable, arguments...)
	command.Env = append(localcluster.FilterEnvironment(os.Environ()), variables...)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("quorlog %v: %w:\n%s", arguments, err, output)
	}
	return nil
}
