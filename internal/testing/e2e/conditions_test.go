package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/archive"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

const versionedTopic = "payments"

func newPayment(key string, version uint64) client.Event {
	return client.Event{Topic: versionedTopic, Key: []byte(key), Version: version, Data: fmt.Append(nil, key, "@", version)}
}

func requireRefusal(t testing.TB, err, expected error) {
	t.Helper()
	if !errors.Is(err, client.ErrRefused) || !errors.Is(err, expected) {
		t.Fatalf("the append returned %v, expected a refusal with %v", err, expected)
	}
}

// waitForRefusal repeats an append while a leader change on a busy host leaves its outcome unknown.
func waitForRefusal(t testing.TB, connected *client.Client, conditions client.Conditions, expected error, events ...client.Event) {
	t.Helper()
	var err error
	waitUntil(t, func() error {
		if _, err = connected.AppendIf(newWaitContext(t), "refused", conditions, events...); errors.Is(err, client.ErrOutcomeUnknown) {
			return err
		}
		return nil
	})
	requireRefusal(t, err, expected)
}

func requireKeyVersion(t testing.TB, connected *client.Client, key string, expected uint64) {
	t.Helper()
	record, err := connected.ReadLast(newWaitContext(t), versionedTopic, []byte(key))
	isMissing := expected == 0 && errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrTrimmed)
	if record.Version != expected || !isMissing && (err != nil || string(record.Key) != key) {
		t.Fatalf("the last event of %q is %+v with error %v, expected version %d", key, record, err, expected)
	}
}

// postLine sends one line to POST /v1/appends until its result is not a transient failure.
func postLine(t *testing.T, member localcluster.Member, line, expected string) {
	t.Helper()
	requireSettledText(t, http.MethodPost, member.HTTPURL+"/v1/appends", line, expected)
}

// requireSettledText repeats a request whose response has a status of 429 or above. Its query and body are its request ID.
func requireSettledText(t *testing.T, method, url, body, expected string) {
	t.Helper()
	var text bytes.Buffer
	waitUntil(t, func() error {
		request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
		requireNoError(t, err)
		request.Header.Set("Idempotency-Key", request.URL.RawQuery+body[:min(len(body), 20)])
		response, err := httpClient.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		text.Reset()
		if _, err = text.ReadFrom(response.Body); strings.Contains(text.String(), `"status":50`) || strings.Contains(text.String(), `"status":429`) {
			return errors.New(text.String())
		}
		return err
	})
	if !strings.Contains(text.String(), expected) {
		t.Fatalf("%s %s returned %q, expected %q", method, url, &text, expected)
	}
}

func TestVersionedTopicOnEveryInterface(t *testing.T) {
	t.Parallel()
	cluster := startKafkaCluster(t, false)
	cluster.topic = versionedTopic
	gateway, native := cluster.GetMember("gateway-1"), cluster.native
	eventsURL := gateway.HTTPURL + "/v1/events?topic=payments&key=p1"
	requireNoError(t, checkContains(cluster.runCommand("topics", "create", versionedTopic, "--versioned", "--partitions", "1"), "VERSIONED", "true"))
	requireSettledText(t, http.MethodPut, gateway.HTTPURL+"/v1/topics/payments", `{"partition_count": 1}`, "already exists with versioned=true")

	requireSettledText(t, http.MethodGet, eventsURL+"&last=1", "", `{"events":[],"next_offset":0`)
	requireSettledText(t, http.MethodPost, eventsURL, "paid", "has no expected version")
	for range 2 {
		requireSettledText(t, http.MethodPost, eventsURL+"&expected_version=0", "paid", `{"offset":0,`)
	}
	requireSettledText(t, http.MethodPost, eventsURL+"&expected_version=0", "paid twice", `"outcome":"refused","status":412`)
	requireSettledText(t, http.MethodPost, gateway.HTTPURL+"/v1/events?topic=scans&key=p1&expected_version=0", "", "is not versioned")
	const line = `{"request_id": "transfer-%d", "events": [{"topic": "payments", "key_text": "p2", "expected_version": 0, "data_text": "a"},` +
		`{"topic": "scans", "key_text": "p1", "data_text": "scan"}, {"topic": "payments", "key_text": "p1", "expected_version": %[1]d, "data_text": "b"}]}`
	postLine(t, gateway, fmt.Sprintf(line, 0), `"code":"version_conflict"`)
	requireKeyVersion(t, native, "p2", 0)
	postLine(t, gateway, fmt.Sprintf(line, 1), `{"offset":1,"count":3,`)
	for _, member := range cluster.ListMembers() {
		requireSettledText(t, http.MethodGet, member.HTTPURL+"/v1/events?topic=payments&key=p1&last=1&encoding=text", "", `"version":2,"data_text":"b"`)
	}
	requireSettledText(t, http.MethodGet, gateway.HTTPURL+"/v1/events?topic=scans&key=p1&last=1", "", `{"events":[{"offset":2,`)
	requireSettledText(t, http.MethodGet, gateway.HTTPURL+"/v1/events?key=p1&last=1", "", `{"events":[{"offset":3,`)
	requireSettledText(t, http.MethodGet, gateway.HTTPURL+"/v1/events?topic=payments&last=1", "", "give a key")

	cluster.runCommand("append", "--topic", versionedTopic, "--key", "p1", "--expected-version", "2", "refunded")
	cluster.startCommand("append", "--topic", versionedTopic, "--key", "p1", "--expected-version", "2", "again").waitForExit(1, "has reached version 3")
	requireNoError(t, checkContains(cluster.runCommand("read", "--topic", versionedTopic, "--key", "p1", "--last", "--encoding", "text"), `"version":3,"data_text":"refunded"`))
	waitForRefusal(t, native, client.Conditions{}, client.ErrVersionConflict, newPayment("p1", 5))
	waitForRefusal(t, native, client.Conditions{}, client.ErrInvalidRequest, newPayment("p1", 4), newPayment("p1", 4))

	produce := func(headers ...kgo.RecordHeader) error {
		return cluster.newFranzClient().ProduceSync(newWaitContext(t), &kgo.Record{Key: []byte("p1"), Headers: headers}).FirstErr()
	}
	expectsThree := kgo.RecordHeader{Key: "quorlog-expected-version", Value: []byte("3")}
	firstID, secondID := kgo.RecordHeader{Key: "quorlog-request-id", Value: []byte("first")}, kgo.RecordHeader{Key: "quorlog-request-id", Value: []byte("second")}
	withoutIDError := produce(expectsThree)
	requireNoError(t, produce(expectsThree, firstID))
	for _, err := range []error{withoutIDError, produce(), produce(secondID), produce(expectsThree, secondID), produce(kgo.RecordHeader{Key: expectsThree.Key}, secondID)} {
		if !errors.Is(err, kerr.InvalidRecord) {
			t.Fatalf("a Kafka record without a request ID or the key's version got %v", err)
		}
	}
	var consumed []string
	for consumer, ctx := cluster.newFranzClient(kgo.ConsumeTopics(versionedTopic)), newWaitContext(t); len(consumed) < 5 && ctx.Err() == nil; {
		for _, record := range consumer.PollFetches(ctx).Records() {
			consumed = append(consumed, fmt.Sprintf("%s%s", record.Key, record.Headers))
		}
	}
	if text := strings.ReplaceAll(strings.Join(consumed, " "), "quorlog-version ", ""); text != "p1[{1}] p2[{1}] p1[{2}] p1[{3}] p1[{quorlog-origin-id first} {4}]" {
		t.Fatalf("a Kafka consumer got the keys and headers %q", consumed)
	}

	exportPath := filepath.Join(t.TempDir(), "export.jsonl")
	requireNoError(t, os.WriteFile(exportPath, []byte(cluster.runCommand("read", "--topic", versionedTopic, "--format", "jsonl")), 0o600))
	requireSettledText(t, http.MethodPut, gateway.HTTPURL+"/v1/topics/copy", `{"versioned": true}`, `"versioned":true`)
	requireNoError(t, checkContains(cluster.runCommand("append", "--input-format", "jsonl", "--file", exportPath, "--topic", "copy", "--request-id", "copy"), "5 events stored"))
}

func TestWritersAndCursorMovesFollowTokens(t *testing.T) {
	t.Parallel()
	cluster := startSecureCluster(t)
	billingToken, otherToken := cluster.issueToken("create --name billing --scope append,read --cursor-prefix billing"), cluster.issueToken("create --name other --scope append,read")
	billing, other := cluster.connectWithToken("gateway-1", billingToken), cluster.connectWithToken("voter-1", otherToken)
	ctx := newWaitContext(t)
	first, err := billing.StartWriter(ctx, "billing")
	requireNoError(t, err)
	_, err = billing.SaveCursor(ctx, "billing", 0)
	requireNoError(t, err)
	_, err = billing.AppendIf(ctx, "first", client.Conditions{Fence: first}, client.Event{})
	requireNoError(t, err)
	_, otherErr := other.StartWriter(ctx, "billing")
	_, prefixErr := billing.StartWriter(ctx, "audit")
	if slices.ContainsFunc([]error{otherErr, prefixErr, other.DeleteWriter(ctx, "billing")}, func(err error) bool { return !errors.Is(err, client.ErrForbidden) }) {
		t.Fatalf("another token's start got %v, and one outside the prefix %v; expected these and a deletion to be forbidden", otherErr, prefixErr)
	}

	second := strings.TrimSpace(cluster.expectCommand(billingToken, "writers start billing", 0, "billing:"))
	waitForRefusal(t, billing, client.Conditions{Fence: first}, client.ErrFenced, client.Event{})
	if receipt, err := billing.AppendIf(ctx, "first", client.Conditions{Fence: first}, client.Event{}); err != nil || !receipt.Duplicate {
		t.Fatalf("a fenced writer's retry of a stored append got %+v and %v", receipt, err)
	}
	move := client.Conditions{Cursor: client.CursorMove{Name: "billing", To: 1}}
	waitForRefusal(t, other, move, client.ErrForbidden, client.Event{})
	waitForRefusal(t, cluster.connectWithToken("gateway-1", cluster.issueToken("create --name billing --scope append")), move, client.ErrForbidden, client.Event{})
	waitForRefusal(t, billing, client.Conditions{Cursor: client.CursorMove{Name: "billing", To: 2}}, client.ErrInvalidRequest, client.Event{})
	waitForRefusal(t, billing, client.Conditions{Cursor: client.CursorMove{Name: "billing-2"}}, client.ErrVersionConflict, client.Event{})
	cluster.expectCommand(billingToken, "append --fence "+second+" --move-cursor billing:0:1 charged", 0, "1 event stored")
	waitForRefusal(t, billing, move, client.ErrVersionConflict, client.Event{})
	if cursor, err := billing.GetCursor(ctx, "billing"); err != nil || cursor.NextOffset != 1 || cursor.Owner != "billing" {
		t.Fatalf("the cursor is %+v with error %v, expected offset 1 and its owner", cursor, err)
	}
	requireNoError(t, checkContains(cluster.runCommand("writers"), strings.TrimPrefix(second, "billing:")))
	cluster.runCommand("writers", "delete", "billing")
	cluster.expectCommand(billingToken, "append --fence "+second+" charged", 1, "fenced")

	limited := cluster.connectWithToken("gateway-1", cluster.issueToken("create --name scanner --scope read --topics scans"))
	if _, err := limited.ReadLast(ctx, versionedTopic, []byte("p1")); !errors.Is(err, client.ErrForbidden) {
		t.Fatalf("a token of another topic got %v for a key's last event", err)
	}
}

func TestVersionsAndEpochsSurviveTrimReplacementAndRestore(t *testing.T) {
	t.Parallel()
	config := planArchiveCluster(t, newArchiveDirectory(t))
	cluster := startPlannedCluster(t, config)
	admin := connectToMember(t, cluster.GetMember("gateway-1"))
	cluster.runCommand("topics", "create", versionedTopic, "--versioned")
	fenced, err := admin.StartWriter(newWaitContext(t), "billing")
	requireNoError(t, err)
	cluster.runCommand("writers", "start", "billing")
	_, err = admin.Append(newWaitContext(t), "trimmed", newPayment("idle", 1), newPayment("idle", 2), newPayment("busy", 1))
	requireNoError(t, err)
	// These move the keys above from memory to a file.
	cluster.runCommand("config", "set", "version-table-kib", "1")
	appendNewKeys(t, admin, "first")
	startOffset := cluster.appendFiller(windowEventCount)
	cluster.runTrim("--before", fmt.Sprint(startOffset))
	cluster.runCommand("config", "set", "trim-grace-period", "1s")
	busyVersion := uint64(1)
	requireRules := func() {
		t.Helper()
		connected := connectToMember(t, cluster.GetMember("gateway-1"))
		requireKeyVersion(t, connected, "idle", 2)
		requireKeyVersion(t, connected, "busy", busyVersion)
		for _, lost := range []client.Event{newPayment("idle", 1), newPayment("idle", 2), newPayment("busy", busyVersion)} {
			waitForRefusal(t, connected, client.Conditions{}, client.ErrVersionConflict, lost)
		}
		waitForRefusal(t, connected, client.Conditions{Fence: fenced}, client.ErrFenced, client.Event{})
		busyVersion++
		_, err := connected.Append(newWaitContext(t), fmt.Sprint("busy-", busyVersion), newPayment("busy", busyVersion))
		requireNoError(t, err)
	}
	requireRules()
	requireSettledText(t, http.MethodGet, cluster.GetMember("gateway-1").HTTPURL+"/v1/events?topic=payments&key=idle&last=1", "", `"version":2,"status":410`)
	endOffset := cluster.appendFiller(windowEventCount)
	status := cluster.waitForStatus(func(s service.Status) bool {
		return s.Archive.CheckpointEndOffset >= startOffset && hasArchived(endOffset)(s)
	})

	for _, voter := range cluster.ListMembers().FilterByRole(service.RoleVoter) {
		requireNoError(t, cluster.Wipe(voter.Name))
		cluster.waitUntilReady()
	}
	requireRules()
	cluster.waitForStatus(hasArchived(cluster.appendFiller(1)))

	cluster.loseAllDisks()
	startRestore(t, config, "--cluster-id", status.ClusterID).waitForExit(0, "The archive ends at offset")
	cluster = startPlannedCluster(t, config)
	requireRules()
	unpinned, err := client.New(client.Config{Servers: []string{cluster.GetMember("gateway-1").Address}})
	requireNoError(t, err)
	defer unpinned.Close()
	waitForRefusal(t, unpinned, client.Conditions{Cursor: client.CursorMove{Name: "billing", To: 1 << 40}}, client.ErrHistoryMismatch, client.Event{})
	requireSettledText(t, http.MethodPost, cluster.GetMember("gateway-1").HTTPURL+"/v1/appends",
		`{"request_id":"moved","move_cursor":"billing:0:1000000","events":[{"data_text":"x"}]}`, "history_mismatch")
}

// appendNewKeys fills a table of 1 KiB several times.
func appendNewKeys(t *testing.T, connected *client.Client, prefix string) {
	t.Helper()
	var payments []client.Event
	for number := range 100 {
		payments = append(payments, newPayment(fmt.Sprint(prefix, "-", number), 1))
	}
	_, err := connected.Append(newWaitContext(t), prefix, payments...)
	requireNoError(t, err)
}

func TestDamagedFilesOfKeyVersionsAreReplaced(t *testing.T) {
	t.Parallel()
	archiveDirectory := newArchiveDirectory(t)
	config := planCluster(t, localcluster.Config{
		VoterCount: 3, GatewayCount: 1, Archive: archive.Options{Config: archiveDirectory, Interval: 200 * time.Millisecond, CheckpointEventCount: 50},
	})
	cluster := startPlannedCluster(t, config)
	connected := connectToMember(t, cluster.GetMember("gateway-1"))
	cluster.runCommand("topics", "create", versionedTopic, "--versioned")
	cluster.runCommand("config", "set", "version-table-kib", "1")
	appendNewKeys(t, connected, "first")
	status := cluster.waitForStatus(func(s service.Status) bool { return s.Archive.CheckpointEndOffset >= 100 && hasArchived(100)(s) })
	damageFiles := func(pattern string) {
		t.Helper()
		var paths []string
		waitUntil(t, func() (err error) {
			if paths, err = filepath.Glob(pattern); len(paths) == 0 {
				err = errors.Join(err, fmt.Errorf("no file matches %s", pattern))
			}
			return err
		})
		for _, path := range paths {
			requireNoError(t, os.Truncate(path, 100))
		}
	}
	requireKeys := func() {
		t.Helper()
		connected := connectToMember(t, cluster.GetMember("gateway-1"))
		for _, key := range []string{"first-0", "first-50"} {
			waitForRefusal(t, connected, client.Conditions{}, client.ErrVersionConflict, newPayment(key, 1))
			requireKeyVersion(t, connected, key, 1)
		}
	}
	for _, voter := range cluster.ListMembers().FilterByRole(service.RoleVoter) {
		damageFiles(filepath.Join(voter.DataDirectory, "versions-"+strings.Repeat("?", 16)))
	}
	requireKeys()

	// The merge of the fourth run finds this damage, and the next checkpoints take a voter's runs instead.
	archivedPattern := filepath.Join(archiveDirectory.Location, "*", "index", "*", "versions-*")
	damageFiles(archivedPattern)
	for round := range client.Offset(4) {
		appendNewKeys(t, connected, fmt.Sprint("round-", round))
		cluster.waitForStatus(func(s service.Status) bool { return s.Archive.CheckpointEndOffset >= 200+100*round })
	}
	cluster.runCommand("archive", "verify", "--archive", archiveDirectory.Location)

	cluster.loseAllDisks()
	damageFiles(archivedPattern)
	startRestore(t, config, "--cluster-id", status.ClusterID).waitForExit(0, "The archive ends at offset")
	cluster = startPlannedCluster(t, config)
	requireKeys()
}
