package chaos

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"

	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

// interruptedCopyBytes is how much of a checkpoint is staged before interruptCopy acts.
const interruptedCopyBytes = 64 << 20

var copySourcePattern = regexp.MustCompile(`copying a checkpoint.* source=(\S+)`)

// listCopySources returns the source of each pass of a checkpoint's copy that voter has logged.
func listCopySources(voter localcluster.Member) (names []string, err error) {
	log, err := os.ReadFile(voter.LogFile)
	for _, match := range copySourcePattern.FindAllSubmatch(log, -1) {
		names = append(names, string(match[1]))
	}
	return names, err
}

// selectCopySource names the source of the receiver's latest copy.
func selectCopySource(receiver selector) selector {
	return func(r *run) []string {
		names, _ := listCopySources(r.cluster.GetMember(receiver(r)[0])) // injectFault reports an empty selection.
		return names[max(len(names)-1, 0):]
	}
}

func expectNoCheckpoint(voters selector) step {
	return expectEach(voters, func(_ *run, voter localcluster.Member) error {
		sources, err := listCopySources(voter)
		if len(sources) > 0 {
			return fmt.Errorf("%s replaced its index, expected a replay", voter.Name)
		}
		return err
	})
}

// expectCopyAfter requires that the receiver begins or resumes a copy after action.
func expectCopyAfter(action step, receiver selector) step {
	return expectEach(receiver, func(r *run, voter localcluster.Member) error {
		earlier, err := listCopySources(voter)
		if err := errors.Join(err, action(r)); err != nil {
			return err
		}
		return r.waitUntil(voter.Name+" copying again", func() error {
			sources, err := listCopySources(voter)
			if err == nil && len(sources) == len(earlier) {
				return errors.New("it has logged no further copy")
			}
			return err
		})
	})
}

// interruptCopy runs interruption while the receiver has staged a part of a checkpoint.
func interruptCopy(receiver selector, interruption step) step {
	return expectEach(receiver, func(r *run, voter localcluster.Member) error {
		stagingDirectory := filepath.Join(voter.DataDirectory, "checkpoint")
		if err := r.waitUntil(voter.Name+" with a part of a checkpoint", func() error {
			stagedBytes, err := countAllocatedBytes(stagingDirectory)
			if err == nil && stagedBytes < interruptedCopyBytes {
				return fmt.Errorf("it has staged %d bytes", stagedBytes)
			}
			return err
		}); err != nil {
			return err
		}
		if err := interruption(r); err != nil {
			return err
		}
		if _, err := os.Stat(filepath.Join(stagingDirectory, "incomplete")); err != nil {
			return fmt.Errorf("the copy of %s ended before its interruption: %w", voter.Name, err)
		}
		return nil
	})
}
