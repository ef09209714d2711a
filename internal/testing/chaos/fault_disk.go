package chaos

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/quorlog/quorlog/internal/testing/chaos/fsyncfault"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

const memoryDiskSizeOption = "size=50%"

// disk is the fault state of the data directory of a voter or a follower.
type disk struct {
	injector *fsyncfault.Injector
	// imageDirectory is empty until saveImage has run.
	imageDirectory string
	corruptions    []corruption
	// isLost is true from a wipe, a rollback or a corruption until the member is seen to have recovered.
	isLost bool
	// hasMistake keeps isLost true from an operator's mistake until expectUndoneMistakes.
	hasMistake bool
}

var (
	wipeDisk = newDiskLossFault("wipe disk", func(_ *run, lost *disk, directory string) error {
		lost.corruptions = nil
		return localcluster.EmptyDirectory(directory)
	})
	// rollBackDisk restores what saveImages copied, as a block-level image.
	rollBackDisk = newDiskLossFault("roll back disk", func(_ *run, lost *disk, directory string) error {
		lost.corruptions = nil
		return errors.Join(localcluster.EmptyDirectory(directory), localcluster.CloneDirectory(directory, lost.imageDirectory))
	})
	corruptDisk = newDiskLossFault("corrupt disk", func(r *run, lost *disk, directory string) error {
		added, err := corruptSegment(directory, r.random)
		for _, current := range added {
			r.logf("       overwrote position %d of %s", current.position, current.path)
		}
		lost.corruptions = append(lost.corruptions, added...)
		return err
	})
	// fillDisk needs Scenario.hasMemoryDisks.
	fillDisk = fault{
		name:  "fill disk",
		start: applyToEach(func(_ *run, member localcluster.Member) error { return shrinkMemoryDisk(member.DataDirectory) }),
		stop: applyToEach(func(_ *run, member localcluster.Member) error {
			return mountMemoryDisk(member.DataDirectory, unix.MS_REMOUNT, memoryDiskSizeOption)
		}),
	}
)

func newDiskLossFault(name string, damage func(r *run, lost *disk, directory string) error) fault {
	return newCrashFault(name, func(r *run, member localcluster.Member) error {
		lost := r.disks[member.Name]
		lost.isLost = true
		return damage(r, lost, member.DataDirectory)
	})
}

// saveImages copies the members' data directories. It pauses each member meanwhile, so that the
// copy is a state that a crash could have left.
func saveImages(members selector) step {
	saveImage := applyToEach(func(r *run, member localcluster.Member) error {
		directory := filepath.Join(r.directory, "images", member.Name)
		r.disks[member.Name].imageDirectory = directory
		return errors.Join(os.RemoveAll(directory), r.runWhilePaused(member.Name, func() error { return localcluster.CopyDirectory(directory, member.DataDirectory) }))
	})
	return repeatForEach(members, func(member selector) step { return injectFor(0, fault{name: "save image", start: saveImage}, member) })
}

func mountMemoryDisk(directory string, flags uintptr, sizeOption string) error {
	return os.NewSyscallError("mount tmpfs on "+directory, unix.Mount("tmpfs", directory, "tmpfs", flags, sizeOption))
}

// shrinkMemoryDisk sets the size of the tmpfs on directory to what is in use.
func shrinkMemoryDisk(directory string) (err error) {
	const maxAttempts = 1000
	for range maxAttempts {
		var status unix.Statfs_t
		if err := unix.Statfs(directory, &status); err != nil {
			return os.NewSyscallError("statfs "+directory, err)
		}
		// Size 0 means unlimited. EINVAL means that the member has written more since Statfs.
		usedBytes := max(status.Blocks-status.Bfree, 1) * uint64(status.Bsize)
		if err = mountMemoryDisk(directory, unix.MS_REMOUNT, fmt.Sprint("size=", usedBytes)); !errors.Is(err, unix.EINVAL) {
			break
		}
	}
	return err
}
