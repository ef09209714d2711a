package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

// From v0.4.0 on, a fixture's log is trimmed, and with it the only event of this key.
const trimmedTopic, trimmedKey = "trimmed-payments", "P-1"

func TestDataOfEveryReleasedVersionOpens(t *testing.T) {
	t.Parallel()
	files, err := os.ReadDir(fixtureDirectory)
	if err != nil || len(files) == 0 {
		t.Fatalf("%s has no fixture: %v", fixtureDirectory, err)
	}
	for _, file := range files {
		t.Run(file.Name(), func(t *testing.T) { checkFixture(t, filepath.Join(fixtureDirectory, file.Name())) })
	}
}

func checkFixture(t *testing.T, path string) {
	t.Run("data directories", func(t *testing.T) {
		fixture := extractFixture(t, path)
		for _, name := range []string{"voter-1", "voter-2", "voter-3", "follower-1"} {
			// An extracted directory is a copy, whose completeness nothing proves.
			exitCode := map[bool]int{true: 3}[name != "follower-1"]
			startProcess(t, []string{"quorlog", "verify", filepath.Join(fixture.config.Directory, "data", name)}).waitForExit(exitCode, "intact")
		}
		fixture.requireStoredData(clusterOutputs)
	})
	t.Run("restore from data directories", func(t *testing.T) {
		fixture, survivors := extractFixture(t, path), filepath.Join(t.TempDir(), "survivors")
		requireNoError(t, os.Rename(filepath.Join(fixture.config.Directory, "data"), survivors))
		startRestore(t, fixture.config, "--accept-loss", "--source", filepath.Join(survivors, "voter-1"), "--source", filepath.Join(survivors, "voter-3")).waitForExit(0, "The log ends at offset")
		fixture.requireStoredData(clusterOutputs)
	})
	t.Run("archive", func(t *testing.T) {
		fixture := extractFixture(t, path)
		requireNoError(t, os.RemoveAll(filepath.Join(fixture.config.Directory, "data")))
		startRestore(t, fixture.config, "--accept-loss").waitForExit(0, "The archive ends at offset")
		fixture.requireStoredData(archiveOutputs)
	})
}

// requireStoredData starts the cluster, checks all that it stored, and extends its log and its archive.
func (f *fixture) requireStoredData(outputDirectory string) {
	t, cluster := f.t, f.startCluster()
	f.requireSavedOutputs(cluster, outputDirectory)
	requireGroupsToResume(t, cluster)
	receipt, err := cluster.native.Append(t.Context(), "new", client.Event{})
	requireNoError(t, err)
	startOffset := fetchFixtureStart(t, cluster.GetMember("voter-1"))
	requireDuplicatesBetween(t, connectToMember(t, cluster.GetMember("voter-1")), startOffset, receipt.Offset)
	if startOffset > 0 {
		// Each fixture is restored or forked, so an expected version needs the cluster's ID.
		clusterID := waitForValue(t, cluster.GetMember("voter-1").FetchStatus).ClusterID
		appendVersion := []string{"append", "--cluster-id", clusterID, "--topic", trimmedTopic, "--key", trimmedKey, "--expected-version"}
		cluster.startCommand(append(appendVersion, "0", "repeated")...).waitForExit(1, "version")
		cluster.runCommand(append(appendVersion, "1", "second")...)
		requireNoError(t, checkContains(cluster.runCommand("config", "get", "trim-grace-period"), "36500d"))
	}
	cluster.waitForStatus(hasArchived(receipt.Offset + 1))
	cluster.requireIntactDisks()
}

// requireDuplicatesBetween repeats every append from startOffset and before endOffset.
func requireDuplicatesBetween(t *testing.T, native *client.Client, startOffset, endOffset client.Offset) {
	eventsByID, firstOffsets := map[string][]client.Event{}, map[string]client.Offset{}
	for record, err := range native.Tail(newWaitContext(t), startOffset) {
		if requireNoError(t, err); record.Offset == endOffset {
			break
		}
		if eventsByID[record.RequestID] == nil {
			firstOffsets[record.RequestID] = record.Offset
		}
		eventsByID[record.RequestID] = append(eventsByID[record.RequestID], record.Event)
	}
	for requestID, events := range eventsByID {
		receipt, err := native.FindRequest(t.Context(), requestID)
		if err == nil && !strings.HasPrefix(requestID, event.KafkaIDPrefix) {
			receipt, err = native.Append(t.Context(), requestID, events...)
		}
		if err != nil || receipt.Offset != firstOffsets[requestID] || receipt.Count != len(events) {
			t.Errorf("a repeat of %s returned %+v and %v, expected %d events at offset %d", requestID, receipt, err, len(events), firstOffsets[requestID])
		}
	}
}

func requireGroupsToResume(t *testing.T, cluster kafkaCluster) {
	cursors, err := cluster.native.ListCursors(t.Context(), "")
	requireNoError(t, err)
	for _, cursor := range cursors {
		if !strings.HasSuffix(cursor.Name, "-group") {
			continue
		}
		consumer := cluster.newFranzClient(kgo.ConsumeTopics(event.WholeLogTopic), kgo.ConsumerGroup(cursor.Name), kgo.ClientID(cluster.GetClusterID()))
		if offset := pollRecords(t, consumer, 1)[0].Offset; offset != int64(cursor.NextOffset) {
			t.Errorf("group %s resumed at offset %d, expected %d", cursor.Name, offset, cursor.NextOffset)
		}
		consumer.Close()
	}
}

// fetchFixtureStart returns the start of the log. appendAndTrim has removed at most one event.
func fetchFixtureStart(t *testing.T, voter localcluster.Member) event.Offset {
	t.Helper()
	startOffset := waitForValue(t, voter.FetchStatus).StartOffset
	if startOffset > 1 {
		t.Fatalf("the fixture's log starts at offset %d, expected 0 or 1", startOffset)
	}
	return startOffset
}
