package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

// startPlannedRestore runs `quorlog restore` with flags, and then with the ones that its plan asks for, except --accept-loss.
// It returns the first process if that offers no such flags.
func startPlannedRestore(t *testing.T, flags ...string) *testProcess {
	command := append([]string{"quorlog", "restore"}, flags...)
	plan := startProcess(t, command)
	<-plan.exited
	output, err := os.ReadFile(plan.outputPath)
	requireNoError(t, err)
	_, advice, isPlan := strings.Cut(string(output), "repeat the command with:\n")
	if !isPlan {
		return plan
	}
	advice, _, _ = strings.Cut(advice, "\n")
	return startProcess(t, append(command, strings.Fields(strings.NewReplacer("--supersede|", "", "--accept-loss", "").Replace(advice))...))
}

func startRestore(t *testing.T, config localcluster.Config, flags ...string) *testProcess {
	return startPlannedRestore(t, append([]string{
		"--archive", config.Archive.Location, "--archive-credentials", config.Archive.CredentialsFile,
		"--data-dir", config.Directory, "--dev-voters", fmt.Sprint(config.VoterCount),
	}, flags...)...)
}

// loseAllDisks leaves the runtime directories, as on hosts that did not reboot.
func (c testCluster) loseAllDisks() {
	requireNoError(c.t, errors.Join(c.Kill(c.ListMembers().ListNames()...), c.Stop()))
	for _, member := range c.ListMembers() {
		requireNoError(c.t, os.RemoveAll(member.DataDirectory))
	}
}

func TestRestoredClusterKeepsItsHistoryAndCanBeRestoredAgain(t *testing.T) {
	t.Parallel()
	config := planArchiveCluster(t, newArchiveDirectory(t))
	cluster := startPlannedCluster(t, config)
	var clusterIDs []string
	var offsets []client.Offset
	for generation := range 2 {
		name := fmt.Sprint("generation-", generation)
		offsets = append(offsets, cluster.archiveEvent(name))
		writer := connectToMember(t, cluster.GetMember("gateway-1"))
		receipt, err := writer.FindRequest(t.Context(), name)
		requireNoError(t, err)
		_, err = writer.SaveCursor(t.Context(), name, receipt.Offset+1)
		requireNoError(t, err)
		status := cluster.waitForStatus(hasArchived(cluster.appendFiller(1)))
		expected := cluster.requireEqualLogs()
		startRestore(t, config, "--cluster-id", status.ClusterID).waitForExit(1, "stop the member that uses it")
		cluster.loseAllDisks()
		if clusterIDs = append(clusterIDs, status.ClusterID); generation > 0 {
			startRestore(t, config).waitForExit(2, "rehearsal of "+clusterIDs[0])
		}
		startRestore(t, config, "--cluster-id", status.ClusterID).waitForExit(0, fmt.Sprintf("The archive ends at offset %d,", len(expected)))
		startRestore(t, config, "--cluster-id", status.ClusterID).waitForExit(1, "is not empty")
		cluster.requireIntactDisks()

		cluster = startPlannedCluster(t, config)
		cluster.waitForStatus(func(s service.Status) bool { return !slices.Contains(clusterIDs, s.ClusterID) })
		cluster.restartAll()
		requireNoError(t, cluster.Wipe("voter-2"))
		cluster.waitForStatus(hasRemoved(status.EndOffset))
		for earlier, offset := range offsets {
			cluster.requireDuplicate(fmt.Sprint("generation-", earlier), offset)
			cluster.requireCursor(fmt.Sprint("generation-", earlier), offset+1)
		}
		if !reflect.DeepEqual(cluster.requireEqualLogs(), expected) {
			t.Fatal("the restored log differs")
		}
	}
	cluster.requireIntactDisks()
}

func TestReadersOfTheOldClusterCannotContinueAfterARestore(t *testing.T) {
	t.Parallel()
	config := planArchiveCluster(t, newArchiveDirectory(t))
	config.Archive.Interval = time.Hour
	cluster := startPlannedCluster(t, config)
	follower, gateway := cluster.GetMember("follower-1"), cluster.GetMember("gateway-1")
	// Four filler events fill one object, and the two that follow are never archived.
	oldID := cluster.waitForStatus(hasArchived(cluster.appendFiller(4))).ClusterID
	tail := startProcess(t, []string{"quorlog", "tail", "--from", "4", "--servers", follower.Address, "--timeout", "1m"})
	for _, requestID := range []string{"lost-4", "lost-5"} {
		requireStatusCode(t, postEvent(t, gateway, requestID), http.StatusCreated)
	}
	tail.waitForOutput("lost-5")
	oldClient := connectToMember(t, follower)
	_, err := oldClient.SaveCursor(t.Context(), "billing", 6)
	requireNoError(t, err)
	cluster.loseAllDisks()
	startRestore(t, config).waitForExit(0, "The archive ends at offset 4,")
	cluster = startPlannedCluster(t, config)
	cluster.appendFiller(4)
	newID := cluster.waitForStatus(hasArchived(4)).ClusterID

	tail.waitForExit(1, "different history")
	restartedClient, err := client.New(client.Config{Servers: []string{follower.Address}, ClusterID: oldID})
	requireNoError(t, err)
	defer restartedClient.Close()
	for _, reader := range []*client.Client{oldClient, restartedClient, connectClient(t, client.Config{Servers: []string{follower.Address}, DisableDiscovery: true})} {
		_, readError := reader.Read(t.Context(), client.ReadRequest{From: 6})
		if _, err := reader.SaveCursor(t.Context(), "billing", 6); !errors.Is(readError, client.ErrHistoryMismatch) || !errors.Is(err, client.ErrHistoryMismatch) {
			t.Errorf("Read returned %v and SaveCursor %v, expected ErrHistoryMismatch", readError, err)
		}
	}
	read := []string{"quorlog", "read", "--servers", follower.Address, "--from", "6", "--limit", "1", "--format", "jsonl"}
	startProcess(t, read).waitForExit(1, "this log was restored")
	startProcess(t, append(read, "--cluster-id", newID)).waitForExit(0, `"offset":6`)
	for path, expected := range map[string]int{
		"/v1/events?from=0": http.StatusOK, "/v1/events?from=1": http.StatusConflict, "/v1/events?from=6&cluster_id=" + newID: http.StatusOK,
		"/v1/events?from=5": http.StatusConflict, "/v1/events?from=99": http.StatusConflict, "/v1/tail?from=6": http.StatusConflict,
		"/v1/events/5?cluster_id=" + oldID: http.StatusConflict, "/v1/events?cluster_id=7": http.StatusBadRequest, "/v1/cursors/billing": http.StatusNotFound,
	} {
		requireStatusCode(t, sendHTTP(t, http.MethodGet, follower.HTTPURL+path, "", ""), expected)
	}
	requireStatusCode(t, sendHTTP(t, http.MethodPut, gateway.HTTPURL+"/v1/cursors/billing?if_version=0", "", `{"next_offset": 6}`), http.StatusConflict)
	requireStatusCode(t, sendHTTP(t, http.MethodPut, gateway.HTTPURL+"/v1/cursors/billing?if_version=0&cluster_id="+newID, "", `{"next_offset": 6}`), http.StatusOK)
	startProcess(t, []string{"quorlog", "tail", "--servers", follower.Address, "--cursor", "billing", "--limit", "1", "--format", "jsonl"}).waitForExit(0, `"offset":6`)
	setCursor := []string{"quorlog", "cursors", "set", "billing", "6", "--servers", follower.Address}
	startProcess(t, setCursor).waitForExit(1, "--cluster-id="+newID)
	startProcess(t, append(setCursor, "--cluster-id", newID)).waitForExit(0, "is at offset 6")
	for lastEventID, expected := range map[string]int{"": http.StatusOK, "0": http.StatusConflict} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, follower.HTTPURL+"/v1/tail", nil)
		requireNoError(t, err)
		request.Header.Set("Last-Event-ID", lastEventID)
		response, err := httpClient.Do(request)
		requireNoError(t, err)
		if response.Body.Close(); response.StatusCode != expected || response.Header.Get("Quorlog-Cluster-Id") != newID {
			t.Errorf("Last-Event-ID %s got %s and %v, expected %d", lastEventID, response.Status, response.Header, expected)
		}
	}
	requireStatusCode(t, postEvent(t, gateway, "lost-4"), http.StatusCreated)

	requireNoError(t, cluster.Kill(follower.Name))
	startProcess(t, append(cluster.GetMember(follower.Name).Command, "--allow-unpinned-reads")).waitForOutput("listening")
	waitUntil(t, func() error {
		if reply := sendHTTP(t, http.MethodGet, follower.HTTPURL+"/v1/events?from=6", "", ""); reply.StatusCode != http.StatusOK {
			return fmt.Errorf("reply = %+v", reply)
		}
		return nil
	})
}

// installCopies restarts the named voters on copies of dataDirectory.
func (c testCluster) installCopies(dataDirectory string, names ...string) {
	requireNoError(c.t, c.Kill(names...))
	for _, name := range names {
		directory := c.GetMember(name).DataDirectory
		requireNoError(c.t, errors.Join(os.RemoveAll(directory), os.CopyFS(directory, os.DirFS(dataDirectory))))
	}
	requireNoError(c.t, c.Restart(names...))
}

func TestRestoredVoterDoesNotTakeTheClusterIDOfTheOldLeader(t *testing.T) {
	t.Parallel()
	config := planArchiveCluster(t, newArchiveDirectory(t))
	cluster := startPlannedCluster(t, config)
	oldID := cluster.waitForStatus(hasArchived(cluster.appendFiller(4))).ClusterID
	restored := filepath.Join(t.TempDir(), "restored")
	startPlannedRestore(t, "--archive", config.Archive.Location, "--data-dir", restored).waitForExit(0, "")
	leader, replicas := cluster.findLeader()
	cluster.installCopies(restored, replicas[0])
	cluster.waitForStatus(hasWarning("from which the running cluster did not start"), replicas[0])
	time.Sleep(time.Second) // For this long, the old leader keeps its majority and announces itself to that voter.
	cluster.installCopies(restored, leader, replicas[1])
	cluster.createCluster()
	if status := cluster.waitForStatus(func(s service.Status) bool { return s.IsReady }, replicas[0]); status.ClusterID == oldID {
		t.Errorf("%s serves the restored log under the old cluster ID %s", status.Name, oldID)
	}
}

func TestRestoredVotersJoinNeitherAnOldNorAnEmptyVoter(t *testing.T) {
	t.Parallel()
	config := planArchiveCluster(t, newArchiveDirectory(t))
	cluster := startPlannedCluster(t, config)
	oldID := cluster.waitForStatus(hasArchived(cluster.appendFiller(4))).ClusterID
	restored := filepath.Join(t.TempDir(), "restored")
	startPlannedRestore(t, "--archive", config.Archive.Location, "--data-dir", restored, "--json").waitForExit(0, `"end_offset":4`)
	cluster.installCopies(restored, "voter-1", "voter-2")
	cluster.waitForStatus(hasWarning("start voter-3"), "voter-1", "voter-2")
	time.Sleep(time.Second) // They must still wait after this much contact with the old voter.
	cluster.waitForStatus(hasWarning("start voter-3"), "voter-1", "voter-2")
	requireNoError(t, errors.Join(cluster.Kill("voter-3"), os.RemoveAll(cluster.GetMember("voter-3").DataDirectory), cluster.Reboot("voter-3")))
	cluster.waitForStatus(hasWarning("the same `quorlog restore`"))
	cluster.installCopies(restored, "voter-3")
	cluster.createCluster()
	cluster.waitForStatus(func(s service.Status) bool { return s.IsReady && s.ClusterID != oldID && s.EndOffset == 4 })

	// The old gateway and follower still run, and serve nothing of the new cluster.
	cluster.waitForRefusal("gateway-1")
	requireStatusCode(t, postEvent(t, cluster.GetMember("voter-1"), "new"), http.StatusCreated)
	requireStatusCode(t, sendHTTP(t, http.MethodGet, cluster.GetMember("follower-1").HTTPURL+"/v1/events?from=4", "", ""), http.StatusServiceUnavailable)
}

func TestRestoreNamesADamagedObject(t *testing.T) {
	t.Parallel()
	config := planArchiveCluster(t, newArchiveDirectory(t))
	cluster := startPlannedCluster(t, config)
	cluster.waitForStatus(hasArchived(cluster.appendFiller(12)))
	cluster.loseAllDisks()
	path := listObjectPaths(t, config.Archive.Config)[1]
	requireNoError(t, os.Rename(path, path+".moved"))
	startRestore(t, config).waitForExit(2, filepath.Base(path))
	requireNoError(t, os.Rename(path+".moved", path))
	startRestore(t, config).waitForExit(0, "The archive ends at offset 12,")
}

func TestRevokedTokenStaysRevokedAfterARestore(t *testing.T) {
	t.Parallel()
	config := planArchiveCluster(t, newArchiveDirectory(t))
	config.IsSecure = true
	cluster, directory := startPlannedCluster(t, config), t.TempDir()
	for _, name := range []string{"kept", "revoked"} {
		cluster.runCommand("token", "create", "--name", name, "--scope", "read", "--output", filepath.Join(directory, name))
	}
	cluster.runCommand("token", "revoke", "revoked")
	cluster.runCommand("append", "after the revocation")
	cluster.waitForStatus(hasArchived(1))
	cluster.loseAllDisks()
	startRestore(t, config).waitForExit(0, "")
	cluster = startPlannedCluster(t, config)
	cluster.startCommand("read", "--token-file", filepath.Join(directory, "revoked")).waitForExit(1, "unauthenticated")
	cluster.startCommand("read", "--token-file", filepath.Join(directory, "kept")).waitForExit(0, "after the revocation")
}
