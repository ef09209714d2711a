package chaos

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/archive"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/consensus/voterstore"
	"github.com/quorlog/quorlog/internal/storage/objectstore"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

const smallWindowBytes = 4 << 20

var (
	isReadyFromCheckpoint = statusCondition{"ready without the oldest events", func(s service.Status) bool { return s.IsReady && s.Archive.LocalStartOffset > 0 }}
	warnsOfArchive        = statusCondition{"warning of the archive", func(s service.Status) bool { return s.Archive.IsFailing && len(s.Warnings) > 0 }}

	unmountArchive = fault{
		name:              "unmount archive",
		start:             func(r *run, _ []string) error { return os.Rename(r.getArchivePath(), r.getArchivePath()+".unmounted") },
		stop:              func(r *run, _ []string) error { return os.Rename(r.getArchivePath()+".unmounted", r.getArchivePath()) },
		keepsMembersAlive: true,
	}
)

var archiveScenarios = []Scenario{{
	Name:        "archive-replacement",
	Description: "Two voters lose their disks while the archive is down. They start from checkpoints, and every majority then needs them.",
	Targets:     []Target{noFailedAppend},
	windowBytes: smallWindowBytes,
	steps: []step{
		expectRemoval(allVoters), injectFault(unmountArchive, selectNames(clientsName)), expectStatus(warnsOfArchive, allVoters),
		injectFor(0, wipeDisk, selectVoters("AB")), expectStatus(isReadyFromCheckpoint, selectVoters("AB")),
		injectFault(kill, selectVoters("CD")), expectProgress,
		healMembers(selectNames(clientsName)), expectRemoval(selectVoters("ABE")),
	},
}, {
	Name:        "archive-far-behind",
	Description: "One voter is paused and another rolled back, until the others have removed what they lack.",
	Targets:     []Target{noFailedAppend, noElection},
	windowBytes: smallWindowBytes,
	steps: []step{
		saveImages(selectVoters("C")), injectFault(pause, selectVoters("B")), expectRemoval(selectVoters("ACDE")),
		injectFor(0, rollBackDisk, selectVoters("C")), healMembers(selectVoters("B")), expectRemoval(allVoters),
	},
}, {
	Name:        "archive-leader-changes",
	Description: "The leader and the uploader are killed in turn, while segments are uploaded and removed.",
	Targets:     []Target{noFailedAppend},
	windowBytes: smallWindowBytes,
	steps: []step{
		expectRemoval(allVoters),
		repeatSteps(3, injectFor(time.Second, kill, selectLeader), injectFor(time.Second, reboot, selectUploader), expectReadyCluster),
		expectRemoval(allVoters),
	},
}, {
	Name:           "archive-outage-fills-disks",
	Description:    "The disks fill while the archive is down, and appends are refused. The archive's return alone ends that.",
	windowBytes:    smallWindowBytes,
	hasMemoryDisks: true,
	maxRate:        2000,
	steps: []step{
		injectFault(unmountArchive, selectNames(clientsName)), appendSegment, expectStatus(warnsOfArchive, allVoters),
		injectFault(limitFreeSpace(voterstore.DefaultReservedBytes), allVoters), expectRefusal(client.ErrStorageFull),
		healMembers(selectNames(clientsName)), expectProgress,
	},
}}

// limitFreeSpace sets the size of each disk to what it has in use, plus freeBytes.
func limitFreeSpace(freeBytes int64) fault {
	return fault{name: fmt.Sprintf("limit free space to %d MiB", freeBytes>>20), stop: fillDisk.stop, start: applyToEach(func(_ *run, member localcluster.Member) error {
		usedBytes, err := countAllocatedBytes(member.DataDirectory)
		if err != nil {
			return err
		}
		return mountMemoryDisk(member.DataDirectory, unix.MS_REMOUNT, fmt.Sprint("size=", usedBytes+freeBytes))
	})}
}

func (r *run) getArchivePath() string { return filepath.Join(r.directory, "archive") }

func (r *run) planArchive() archive.Options {
	windowBytes := cmp.Or(r.config.WindowBytes, r.scenario.windowBytes)
	if windowBytes == 0 {
		return archive.Options{}
	}
	return archive.Options{Config: objectstore.Config{Location: r.getArchivePath()}, WindowBytes: windowBytes, Interval: time.Second}
}

// selectUploader names the leader if no voter reports an uploader.
func selectUploader(r *run) []string {
	for _, name := range r.voterNames {
		if status, err := r.cluster.GetMember(name).FetchStatus(r.ctx); err == nil && status.Archive.Uploader != "" {
			return []string{status.Archive.Uploader}
		}
	}
	return selectLeader(r)
}

// expectRemoval waits until the voters' disks have none of the events that the first of them has
// now. It appends enough to displace them from the window, and from what the leader resends.
func expectRemoval(voters selector) step {
	return func(r *run) error {
		if err := expectStatus(isRecovered, voters)(r); err != nil {
			return err
		}
		initial, err := r.cluster.GetMember(voters(r)[0]).FetchStatus(r.ctx)
		if err != nil {
			return err
		}
		hasRemoved := statusCondition{"without its archived events", func(s service.Status) bool { return s.Archive.LocalStartOffset >= initial.EndOffset }}
		if err := r.appendBytes(int(raft.DefaultLimits.ResendBytes + 2*r.planArchive().WindowBytes)); err != nil {
			return err
		}
		return expectStatus(hasRemoved, voters)(r)
	}
}
