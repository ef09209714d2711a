package chaos

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

// These faults are operators' mistakes with voters. Healing undoes the mistake, and leaves the
// voter on its own machine with its own data directory, which nothing has wiped.
var (
	// The three foreign directories need Scenario.hasForeignDirectories.
	useOtherDirectory    = newForeignDirectoryFault("use another cluster's directory", sourceOther)
	useRestoredDirectory = newForeignDirectoryFault("use another cluster's restore", sourceRestored)
	useForkedDirectory   = newForeignDirectoryFault("use a fork's directory", sourceFork)
	// useCopiedDirectory needs an image of the voter that precedes each member in the order of names.
	useCopiedDirectory = newWrongDirectoryFault("use a copy of another voter's directory", func(r *run, name string) string {
		return r.disks[findPreviousName(sortedVoterNames, name)].imageDirectory
	})
	// swapDirectories needs two or more members, which must be healed together.
	swapDirectories = fault{
		name: "swap directories", endsProcess: true,
		start: composeActions(markMistakes, kill.start, func(r *run, names []string) error {
			return applyToEach(func(r *run, member localcluster.Member) error {
				return r.restartOnWrongDirectory(member.Name, r.cluster.GetMember(findPreviousName(names, member.Name)).DataDirectory)
			})(r, names)
		}),
		stop: restartOnOwnDirectories,
	}

	// A duplicate is a second machine with the name of a running voter. It is discarded with its disk.
	duplicateWithEmptyDisk = newDuplicateFault("duplicate name with an empty disk", func(*run, localcluster.Member, *secondMachine) error { return nil })
	duplicateWithCopy      = newDuplicateFault("duplicate name with a copied disk", func(r *run, original localcluster.Member, machine *secondMachine) error {
		return r.runWhilePaused(original.Name, func() error { return localcluster.CopyDirectory(machine.DataDirectory, original.DataDirectory) })
	})
	// duplicateWithClone copies the freshness marker too, as a clone of a running virtual machine does.
	duplicateWithClone = newDuplicateFault("duplicate name with a cloned machine", func(r *run, original localcluster.Member, machine *secondMachine) error {
		return r.runWhilePaused(original.Name, func() error {
			return errors.Join(localcluster.CloneDirectory(machine.DataDirectory, original.DataDirectory),
				localcluster.CopyDirectory(machine.RuntimeDirectory, original.RuntimeDirectory))
		})
	})

	// moveDirectory attaches the data directory to a second machine. The first keeps its freshness marker.
	moveDirectory = fault{
		name: "move directory", endsProcess: true,
		start: composeActions(markMistakes, kill.start, applyToEach(func(r *run, original localcluster.Member) error {
			machine := r.planSecondMachine(original)
			machine.DataDirectory = original.DataDirectory
			return r.startSecondMachine(original.Name, machine)
		})),
		stop: composeActions(discardSecondMachines, startStoppedMembers),
	}
	// changeRuntimeDirectory is such a move for a voter that keeps its address. Healing returns it to its stale marker.
	changeRuntimeDirectory = fault{
		name: "change runtime directory", endsProcess: true,
		start: applyToEach(func(r *run, member localcluster.Member) error {
			directory := r.getScratchDirectory(member.Name)
			return errors.Join(os.RemoveAll(directory), r.cluster.RestartWithFlags([]string{"--runtime-dir", directory}, member.Name))
		}),
		stop: restartOnOwnDirectories,
	}

	// markMistakes counts the voters' disks as lost until expectUndoneMistakes.
	markMistakes = applyToEach(func(r *run, member localcluster.Member) error {
		r.disks[member.Name].isLost, r.disks[member.Name].hasMistake = true, true
		return nil
	})
	restartOnOwnDirectories = composeActions(kill.start, applyToEach(func(r *run, member localcluster.Member) error {
		flags := []string{"--data-dir", member.DataDirectory, "--runtime-dir", member.RuntimeDirectory}
		return errors.Join(os.RemoveAll(r.getScratchDirectory(member.Name)), r.cluster.RestartWithFlags(flags, member.Name))
	}))
)

func (r *run) getScratchDirectory(name string) string {
	return filepath.Join(r.directory, "scratch", name)
}

// findPreviousName returns the element before name, or the last for the first.
func findPreviousName(names []string, name string) string {
	return names[(slices.Index(names, name)+len(names)-1)%len(names)]
}

func newDuplicateFault(name string, prepare func(r *run, original localcluster.Member, machine *secondMachine) error) fault {
	return fault{name: name, stop: discardSecondMachines, start: composeActions(markMistakes, applyToEach(func(r *run, original localcluster.Member) error {
		machine := r.planSecondMachine(original)
		if err := prepare(r, original, machine); err != nil {
			return err
		}
		return r.startSecondMachine(original.Name, machine)
	}))}
}

// newWrongDirectoryFault restarts each member on a copy of the directory that getSource returns for it.
func newWrongDirectoryFault(name string, getSource func(r *run, name string) string) fault {
	return fault{
		name: name, endsProcess: true, stop: restartOnOwnDirectories,
		start: composeActions(markMistakes, applyToEach(func(r *run, member localcluster.Member) error {
			directory := r.getScratchDirectory(member.Name)
			if err := localcluster.CloneDirectory(directory, getSource(r, member.Name)); err != nil {
				return err
			}
			return r.restartOnWrongDirectory(member.Name, directory)
		})),
	}
}

// newForeignDirectoryFault also requires that the member never helps to commit, and that it
// serves no foreign event just before the mistake is undone.
func newForeignDirectoryFault(name string, source directorySource) fault {
	const readTimeout = 100 * time.Millisecond
	foreign := newWrongDirectoryFault(name, func(r *run, name string) string { return r.getSourceDirectory(source, name) })
	foreign.isDisabling, foreign.stop = true, func(r *run, names []string) error {
		r.addFailure(expectNoForeignEvent(readTimeout, selectNames(names...))(r))
		return restartOnOwnDirectories(r, names)
	}
	return foreign
}

// restartOnWrongDirectory permits the new process to exit.
func (r *run) restartOnWrongDirectory(name, directory string) error {
	r.exitMutex.Lock()
	defer r.exitMutex.Unlock()
	if err := r.cluster.RestartWithFlags([]string{"--data-dir", directory}, name); err != nil {
		return err
	}
	return permitExits(r, []string{name})
}
