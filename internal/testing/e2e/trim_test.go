package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

func (c testCluster) runTrim(arguments ...string) (result client.TrimResult) {
	c.t.Helper()
	requireNoError(c.t, json.Unmarshal([]byte(c.runCommand(append([]string{"trim", "--json"}, arguments...)...)), &result))
	return result
}

func (c testCluster) appendKeyedEvent(requestID string) client.Offset {
	c.t.Helper()
	receipt, err := connectToMember(c.t, c.GetMember("gateway-1")).Append(c.t.Context(), requestID, client.Event{Key: []byte("parcel"), Data: []byte(requestID)})
	requireNoError(c.t, err)
	return receipt.Offset
}

// requireTrimmedLog expects every member to refuse earlier offsets, and to find the event "kept" at startOffset in every way.
func (c testCluster) requireTrimmedLog(startOffset client.Offset) {
	t := c.t.(*testing.T)
	t.Helper()
	for _, member := range c.ListMembers() {
		reader := connectToMember(t, member)
		_, err := reader.Read(t.Context(), client.ReadRequest{From: startOffset - 1, Consistency: client.ConsistencyLeader})
		if actual, isTrimmed := client.GetStartOffset(err); !isTrimmed || actual != startOffset {
			t.Fatalf("a read before offset %d on %s returned %v", startOffset, member.Name, err)
		}
		for _, request := range []client.ReadRequest{{From: startOffset}, {Since: time.Unix(1, 0)}, {From: startOffset, Filter: client.Filter{Key: []byte("parcel")}}} {
			if page, err := reader.Read(t.Context(), request); err != nil || len(page.Records) == 0 || page.Records[0].RequestID != "kept" {
				t.Fatalf("%+v on %s returned %d events and %v", request, member.Name, len(page.Records), err)
			}
		}
		for _, path := range []string{"/v1/events?from=0&", "/v1/events/0?", "/v1/tail?from=0&"} {
			query := "cluster_id=" + c.waitForStatus(isReady, member.Name).ClusterID
			requireHTTPText(t, http.MethodGet, member.HTTPURL+path+query, "", http.StatusGone, fmt.Sprintf(`"start_offset":%d`, startOffset))
		}
		for _, path := range []string{"/v1/events?key=parcel", "/v1/tail?key=parcel"} {
			requireHTTPText(t, http.MethodGet, member.HTTPURL+path, "", http.StatusOK, `"request_id":"kept"`)
		}
	}
	if output := c.runCommand("read", "--limit", "1"); output != "kept\n" {
		t.Fatalf("quorlog read printed %.100q", output)
	}
}

func (c testCluster) countFiles(name, pattern string) int {
	paths, err := filepath.Glob(filepath.Join(c.GetMember(name).DataDirectory, pattern))
	requireNoError(c.t, err)
	return len(paths)
}

func TestTrimShrinksTheArchiveAndSurvivesReplacementAndRestore(t *testing.T) {
	t.Parallel()
	config := planArchiveCluster(t, newArchiveDirectory(t))
	cluster := startPlannedCluster(t, config)
	admin := connectToMember(t, cluster.GetMember("gateway-1"))
	cluster.appendKeyedEvent("removed")
	cursorOffset := cluster.appendFiller(windowEventCount)
	_, err := admin.SaveCursor(t.Context(), "report", cursorOffset)
	requireNoError(t, err)
	cluster.appendFiller(4)
	startOffset := cluster.appendKeyedEvent("kept")
	cluster.waitForStatus(hasArchived(cluster.appendFiller(windowEventCount)))
	oldPaths, before := listObjectPaths(t, config.Archive.Config), fmt.Sprint(startOffset)

	planned := cluster.runTrim("--before", before, "--dry-run")
	if planned.StartOffset != cursorOffset || len(planned.BlockingCursors) != 1 || planned.ByteCount < windowEventCount*fillerEventBytes/2 {
		t.Fatalf("the dry run returned %+v, expected it to stop at offset %d", planned, cursorOffset)
	}
	if result := cluster.runTrim("--before", before, "--pass-cursor", "report"); result.EventCount != uint64(startOffset) || len(result.PassedCursors) != 1 {
		t.Fatalf("the trim returned %+v, expected it to remove %d events", result, startOffset)
	}
	cluster.requireTrimmedLog(startOffset)
	if !slices.Contains(listObjectPaths(t, config.Archive.Config), oldPaths[0]) {
		t.Fatal("an object was deleted during the grace period")
	}
	cluster.runCommand("config", "set", "trim-grace-period", "1s")
	status := cluster.waitForStatus(func(s service.Status) bool { return s.Archive.TotalBytes < (windowEventCount+8)*fillerEventBytes })
	if slices.Contains(listObjectPaths(t, config.Archive.Config), oldPaths[0]) {
		t.Fatal("the first object is still stored")
	}

	requireNoError(t, cluster.Wipe("voter-2"))
	cluster.waitForStatus(hasRemoved(startOffset))
	cluster.restartAll()
	cluster.requireTrimmedLog(startOffset)
	requireHTTPText(t, http.MethodGet, cluster.GetMember("gateway-1").HTTPURL+"/v1/requests/removed", "", http.StatusNotFound, "or a trim has removed it")
	if offset := cluster.appendKeyedEvent("removed"); offset < startOffset {
		t.Fatalf("the freed request ID has offset %d", offset)
	}
	cluster.waitForStatus(hasArchived(cluster.appendFiller(1)))
	cluster.requireIntactDisks()

	startProcess(t, []string{"quorlog", "archive", "verify", "--archive", config.Archive.Location}).waitForExit(0, "The archive is complete")

	cluster.loseAllDisks()
	startRestore(t, config, "--cluster-id", status.ClusterID).waitForExit(0, "The archive ends at offset")
	cluster = startPlannedCluster(t, config)
	cluster.requireTrimmedLog(startOffset)
	cluster.requireCursor("report", cursorOffset)
	if offset := cluster.appendKeyedEvent("kept"); offset != startOffset {
		t.Fatalf("after the restore a retry has offset %d, expected %d", offset, startOffset)
	}
}

func TestTrimWithoutAnArchiveShrinksDisks(t *testing.T) {
	t.Parallel()
	config := planCluster(t, localcluster.Config{VoterCount: 3, FollowerCount: 1, GatewayCount: 1})
	cluster := startPlannedCluster(t, config)
	cluster.appendKeyedEvent("removed")
	// A segment has 64 MiB.
	cluster.appendFiller(1100)
	startOffset := cluster.appendKeyedEvent("kept")
	cluster.runTrim("--before", fmt.Sprint(startOffset))
	waitUntil(t, func() error {
		for _, name := range cluster.listVoterNames() {
			if count := cluster.countFiles(name, "log/*.seg"); count != 1 {
				return fmt.Errorf("%s has %d segments", name, count)
			}
		}
		if count := cluster.countFiles("follower-1", "cache/0000000000000000000?-*"); count > 0 {
			return errors.New("the follower has its first segment")
		}
		return nil
	})
	requireNoError(t, cluster.Wipe("voter-2"))
	cluster.waitForStatus(func(s service.Status) bool { return s.IsReady && s.StartOffset == startOffset && len(s.Warnings) == 0 })
	cluster.restartAll()
	cluster.requireTrimmedLog(startOffset)
	cluster.requireIntactDisks()
	backupDirectory := filepath.Join(t.TempDir(), "backup")
	startProcess(t, []string{"quorlog", "backup", cluster.GetMember("voter-1").DataDirectory, "--output", backupDirectory}).waitForExit(0, "")
	startProcess(t, []string{"quorlog", "verify", backupDirectory}).waitForExit(0, "intact")

	cluster = cluster.restoreFromSurvivors(planCluster(t, localcluster.Config{VoterCount: 1, GatewayCount: 1}), "offset", "voter-1", "voter-2")
	cluster.requireTrimmedLog(startOffset)
	if offset := cluster.appendKeyedEvent("kept"); offset != startOffset {
		t.Fatalf("after the restore a retry has offset %d, expected %d", offset, startOffset)
	}
}

func TestClientsContinueAfterARetentionHasTrimmedEverything(t *testing.T) {
	t.Parallel()
	cluster := startKafkaCluster(t, false)
	cluster.topic = "scans"
	kafkaProducer, reader := cluster.newFranzClient(), connectToMember(t, cluster.GetMember("gateway-1"))
	produce := func(value string) *kgo.Record {
		record := &kgo.Record{Key: []byte("parcel"), Value: []byte(value)}
		requireNoError(t, kafkaProducer.ProduceSync(newWaitContext(t), record).FirstErr())
		return record
	}
	produce("first")
	last := produce("second")
	producer := reader.NewProducer(client.ProducerConfig{})
	appendInOrder := func(requestID string) {
		requireNoError(t, producer.Append(t.Context(), requestID, nil, client.Event{Data: []byte(requestID)}))
		requireNoError(t, producer.Flush(t.Context()))
	}
	appendInOrder("before")
	_, err := reader.Read(t.Context(), client.ReadRequest{})
	requireNoError(t, err)

	cluster.runCommand("config", "set", "retention", "1s")
	cluster.waitForStatus(func(s service.Status) bool { return s.StartOffset == 3 })
	cluster.runCommand("config", "set", "retention", "off")
	cluster.restartAll()
	appendInOrder("after")
	if page, err := reader.Read(t.Context(), client.ReadRequest{From: 3}); err != nil || len(page.Records) != 1 {
		t.Fatalf("the reader got %+v and %v", page, err)
	}

	produce("third")
	consumeFrom := func(offset kgo.Offset) *kgo.Client {
		partitions := map[string]map[int32]kgo.Offset{cluster.topic: {last.Partition: offset}}
		return cluster.newFranzClient(kgo.ConsumePartitions(partitions), kgo.ConsumeResetOffset(kgo.NoResetOffset()))
	}
	// A consumer that had read the whole partition has lost nothing, although its offset precedes the start of the log.
	for _, offset := range []kgo.Offset{kgo.NewOffset().AtStart(), kgo.NewOffset().At(last.Offset + 1)} {
		if record := pollRecords(t, consumeFrom(offset), 1)[0]; string(record.Value) != "third" {
			t.Errorf("the consumer from %v got %q", offset, record.Value)
		}
	}
	requireKafkaError(t, consumeFrom(kgo.NewOffset().At(last.Offset)).PollFetches(newWaitContext(t)).Err(), kerr.OffsetOutOfRange)
	if output := cluster.runCommand("trim", "--before", "0"); !strings.Contains(output, "Removed 0 events") {
		t.Errorf("a trim before the start printed %q", output)
	}
	cluster.startCommand("trim", "--before", "2999-01-01").waitForExit(1, "in the future")
	cluster.startCommand("trim", "--before", "99").waitForExit(1, "beyond the end")
}
