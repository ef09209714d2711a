package e2e

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

func TestArchivedEventsStayReadableAndUnique(t *testing.T) {
	t.Parallel()
	store := newArchiveDirectory(t)
	cluster := startPlannedCluster(t, planArchiveCluster(t, store))
	cluster.appendFiller(7)
	offset := cluster.archiveEvent("archived")
	cluster.restartAll()
	log := cluster.requireEqualLogs()
	for _, member := range cluster.ListMembers() {
		page, err := connectToMember(t, member).Read(t.Context(), client.ReadRequest{Since: log[offset].Timestamp.Time(), Limit: 1})
		if err != nil || page.Records[0].RequestID != "archived" {
			t.Errorf("a read by time on %s ended at offset %d with error %v, expected the event at %d", member.Name, page.NextOffset, err, offset)
		}
	}
	cluster.requireDuplicate("archived", offset)
	gateway := cluster.GetMember("gateway-1")
	requireStatusCode(t, sendHTTP(t, http.MethodPost, gateway.HTTPURL+"/v1/events", log[0].RequestID, "other data"), http.StatusUnprocessableEntity)
	requireStatusCode(t, sendHTTP(t, http.MethodGet, gateway.HTTPURL+"/v1/requests/"+log[3].RequestID, "", ""), http.StatusOK)

	// An idle log reaches the archive, and the record of that causes no further upload.
	idle := cluster.waitForStatus(hasArchived(cluster.appendFiller(1)))
	time.Sleep(time.Second)
	cluster.waitForStatus(func(s service.Status) bool {
		return s.Archive.ObjectCount == idle.Archive.ObjectCount && s.Archive.LagSeconds == 0
	})
	cluster.startCommand("status").waitForExit(0, "The archive "+store.Location+" ends at offset 41")
	cluster.requireIntactDisks()
}

// testArchiveOutage replaces a voter while setDown makes the archive unavailable.
func testArchiveOutage(cluster testCluster, setDown func(isDown bool)) {
	t, gateway := cluster.t, cluster.GetMember("gateway-1")
	offset := cluster.archiveEvent("archived")
	setDown(true)
	cluster.restartAll()
	initial := cluster.waitForStatus(hasWarning("is unavailable"), "voter-1")
	endOffset := cluster.appendFiller(windowEventCount)
	if reply := postEvent(t, gateway, "archived"); reply.Code != "overloaded" || reply.Outcome != "refused" {
		t.Errorf("a repeat of an archived ID got %+v, expected a retryable refusal", reply)
	}
	requireStatusCode(t, sendHTTP(t, http.MethodGet, gateway.HTTPURL+"/v1/events?from=0", "", ""), http.StatusServiceUnavailable)
	cluster.waitForStatus(func(s service.Status) bool { return s.Archive.LocalStartOffset == initial.Archive.LocalStartOffset }, "voter-1")

	// Afterwards no voter has a disk from before the outage.
	for _, name := range cluster.ListMembers().FilterByRole(service.RoleVoter).ListNames() {
		requireNoError(t, cluster.Wipe(name))
		cluster.waitForStatus(func(s service.Status) bool {
			return s.IsReady && s.Archive.LocalStartOffset > offset && s.EndOffset == endOffset
		}, name)
	}
	setDown(false)
	cluster.requireDuplicate("archived", offset)
	cluster.waitForStatus(hasArchived(endOffset))
	if log := cluster.requireEqualLogs(); client.Offset(len(log)) != endOffset {
		t.Errorf("the log has %d events, expected %d", len(log), endOffset)
	}
	cluster.requireIntactDisks()
}

func TestVotersKeepEverythingAndAreReplacedWhileTheArchiveIsUnmounted(t *testing.T) {
	t.Parallel()
	store := newArchiveDirectory(t)
	paths := map[bool]string{false: store.Location, true: store.Location + ".unmounted"}
	testArchiveOutage(startPlannedCluster(t, planArchiveCluster(t, store)), func(isDown bool) { requireNoError(t, os.Rename(paths[!isDown], paths[isDown])) })
}

func TestPausedVoterContinuesFromACheckpointUnderLoad(t *testing.T) {
	t.Parallel()
	cluster := startPlannedCluster(t, planArchiveCluster(t, newArchiveDirectory(t)))
	load := cluster.startLoad()
	_, replicas := cluster.findLeader()
	requireNoError(t, cluster.Pause(replicas[1]))
	// The paused voter's socket can hold a part of the leader's send window.
	endOffset := cluster.appendFiller(int(raft.DefaultLimits.WindowBytes+raft.DefaultLimits.ResendBytes)/fillerEventBytes + windowEventCount)
	cluster.waitForStatus(hasRemoved(endOffset-windowEventCount*10), replicas[0])
	requireNoError(t, cluster.Resume(replicas[1]))
	waitUntil(t, func() error {
		log, err := os.ReadFile(cluster.GetMember(replicas[1]).LogFile)
		if !strings.Contains(string(log), "copying a checkpoint") {
			return errors.New("the voter has not copied a checkpoint")
		}
		return err
	})
	cluster.waitForStatus(func(s service.Status) bool { return s.IsReady && s.EndOffset >= endOffset })
	load.verifyTrace()
	cluster.requireIntactDisks()
}

func TestVoterWithAnotherArchiveNeitherUploadsNorRemoves(t *testing.T) {
	t.Parallel()
	store := newArchiveDirectory(t)
	config, mountPoint := planArchiveCluster(t, store), newArchiveDirectory(t)
	requireNoError(t, os.Mkdir(mountPoint.Location, 0o700))
	config.WrapCommand = nil
	cluster := startPlannedCluster(t, config)
	requireNoError(t, cluster.RestartWithFlags([]string{"--archive", mountPoint.Location}, "voter-2"))
	cluster.waitUntilReady()
	cluster.appendFiller(2 * windowEventCount)
	cluster.waitForStatus(hasRemoved(windowEventCount), "voter-1", "voter-3")
	status := cluster.waitForStatus(hasWarning("is mounted and is the other voters' --archive"), "voter-2")
	if paths := listObjectPaths(t, mountPoint); status.Archive.LocalStartOffset > 0 || len(paths) > 0 {
		t.Errorf("voter-2 starts at offset %d and wrote %q", status.Archive.LocalStartOffset, paths)
	}
}

func TestDirectoriesLocalToEachHostAreNoArchive(t *testing.T) {
	t.Parallel()
	config := planArchiveCluster(t, newArchiveDirectory(t))
	config.WrapCommand = func(member localcluster.Member) []string {
		if member.Role != service.RoleVoter {
			return member.Command
		}
		return append(member.Command, "--archive", t.TempDir())
	}
	cluster := startPlannedCluster(t, config)
	cluster.appendFiller(windowEventCount)
	cluster.waitForStatus(hasWarning("give every voter the same --archive"))
	cluster.waitForStatus(func(s service.Status) bool { return s.Archive.ObjectCount == 0 && s.Archive.LocalStartOffset == 0 })
}

func TestDamagedObjectsAreWrittenAgainBeforeTheLastCopyIsRemoved(t *testing.T) {
	t.Parallel()
	store := newArchiveDirectory(t)
	cluster := startPlannedCluster(t, planArchiveCluster(t, store))
	for range 4 {
		cluster.waitForStatus(hasArchived(cluster.appendFiller(1)))
	}
	paths := listObjectPaths(t, store)
	contents, err := os.ReadFile(paths[1])
	requireNoError(t, err)
	contents[len(contents)/2]++
	requireNoError(t, errors.Join(os.Remove(paths[0]), os.WriteFile(paths[1], contents, 0o600), os.Truncate(paths[2], 1000), os.Remove(paths[3])))
	cluster.archiveEvent("after-damage")
	cluster.restartAll()
	cluster.requireEqualLogs()
}

func TestSingleVoterRebuildsItsIndexAndStateFromTheArchive(t *testing.T) {
	t.Parallel()
	options := newArchiveDirectory(t)
	config := planArchiveCluster(t, options)
	config.VoterCount = 1
	cluster := startPlannedCluster(t, config)
	// A single voter removes no segment until the operator confirms its directory.
	waitUntil(t, func() error {
		registrations, err := filepath.Glob(filepath.Join(options.Location, "*", "voters", "voter-1"))
		if len(registrations) == 0 {
			return errors.Join(errors.New("the voter has not registered"), err)
		}
		return nil
	})
	markers, err := filepath.Glob(filepath.Join(options.Location, "*", "unconfirmed"))
	requireNoError(t, errors.Join(err, os.Remove(markers[0])))
	voter := cluster.GetMember("voter-1")
	_, err = connectToMember(t, voter).SaveCursor(t.Context(), "billing", cluster.appendFiller(2))
	requireNoError(t, err)
	offset := cluster.archiveEvent("archived")
	requireNoError(t, cluster.Kill(voter.Name))
	for _, name := range []string{"index/manifest", "logstate"} {
		requireNoError(t, os.Truncate(filepath.Join(voter.DataDirectory, name), 10))
	}
	cluster.restartAll()
	cluster.requireDuplicate("archived", offset)
	cluster.requireCursor("billing", 2)
}
