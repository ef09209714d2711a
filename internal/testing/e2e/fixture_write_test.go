package e2e

import (
	"archive/zip"
	"bytes"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/event"
)

var fixtureVersion = flag.String("write-fixture", "", "write the fixture of this `version` to "+fixtureDirectory)

// The current version's fixture takes the same checks as the released ones, so this writer stays correct between releases.
func TestDataOfThisVersionOpens(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "current.zip")
	if *fixtureVersion != "" {
		path = filepath.Join(fixtureDirectory, *fixtureVersion+".zip")
	}
	// O_EXCL protects a released fixture from being rewritten by a later version.
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	requireNoError(t, err)
	writer := zip.NewWriter(file)
	requireNoError(t, errors.Join(writer.AddFS(os.DirFS(writeFixture(t))), writer.Close(), file.Close()))
	checkFixture(t, path)
}

// writeFixture stores every kind of data twice: where only the archive has it, and where only the voters' logs do.
func writeFixture(t *testing.T) (directory string) {
	fixture := newFixture(t)
	cluster := fixture.startCluster("--compression", "s2")
	appendAndTrim(cluster)
	appendEveryKindOfData(t, cluster, "archived")
	createRevokedToken(t, cluster, "archived-revoked")
	requireNoError(t, cluster.Stop())

	// Uncompressed zeros displace the local window, and keep the zip file small.
	cluster = fixture.startCluster("--compression", "none")
	var receipts []client.Receipt
	for index := range windowEventCount {
		receipt, err := cluster.native.Append(t.Context(), fmt.Sprint("zeros/", index), client.Event{Data: make([]byte, fillerEventBytes)})
		requireNoError(t, err)
		receipts = append(receipts, receipt)
	}
	cluster.waitForStatus(hasRemoved(receipts[0].Offset))
	cluster.waitForStatus(hasArchived(receipts[len(receipts)-1].Offset + 1))
	requireNoError(t, cluster.Stop())

	fixture.suspendUploads()
	cluster = fixture.startCluster("--compression", "zstd")
	// A revocation is uploaded at once, so it is the only kind of data that the logs never have alone.
	receipt, err := cluster.native.Append(t.Context(), "before-revocation", client.Event{})
	requireNoError(t, err)
	createRevokedToken(t, cluster, "local-revoked")
	cluster.waitForStatus(hasArchived(receipt.Offset + 1))
	fixture.saveOutputs(cluster, archiveOutputs)
	appendEveryKindOfData(t, cluster, "local")
	fixture.saveOutputs(cluster, clusterOutputs)
	// After SIGKILL no checkpoint or index run covers the last batches, so opening them needs a replay.
	requireNoError(t, errors.Join(cluster.Kill(cluster.ListMembers().ListNames()...), cluster.Stop()))

	checkLogs(t, fixture.config.Directory)
	for _, name := range []string{"credentials", "logs", "run"} {
		requireNoError(t, os.RemoveAll(filepath.Join(fixture.config.Directory, name)))
	}
	return fixture.config.Directory
}

// appendAndTrim leaves a key whose version only the replicated state has, and a cursor that the trim has passed.
func appendAndTrim(cluster kafkaCluster) {
	cluster.runCommand("topics", "create", trimmedTopic, "--versioned")
	cluster.runCommand("append", "--topic", trimmedTopic, "--key", trimmedKey, "--expected-version", "0", "trimmed")
	cluster.runCommand("cursors", "set", "passed", "0")
	cluster.runCommand("append", "first")
	cluster.runCommand("config", "set", "trim-grace-period", "36500d")
	cluster.runCommand("trim", "--before", "1", "--pass-cursor", "passed")
}

// appendConditionalData creates a versioned topic with events, and a writer.
func appendConditionalData(t *testing.T, cluster kafkaCluster, name string) {
	topic := name + "-payments"
	cluster.runCommand("topics", "create", topic, "--versioned")
	_, err := cluster.native.Append(newWaitContext(t), name+":versions",
		client.Event{Topic: topic, Key: []byte("P-17"), Version: 1}, client.Event{Topic: topic, Key: []byte("P-17"), Version: 2})
	requireNoError(t, err)
	cluster.runCommand("writers", "start", name)
}

func createReadToken(t *testing.T, cluster kafkaCluster, name string) {
	cluster.runCommand("token", "create", "--name", name, "--scope", "read", "--output", filepath.Join(t.TempDir(), "token"))
}

func createRevokedToken(t *testing.T, cluster kafkaCluster, name string) {
	createReadToken(t, cluster, name)
	cluster.runCommand("token", "revoke", name)
}

func appendEveryKindOfData(t *testing.T, cluster kafkaCluster, name string) {
	ctx, empty := newWaitContext(t), []byte{}
	for requestID, events := range map[string][]client.Event{
		"plain":                                {{Data: []byte("Grüße\x00\xff")}},
		"depot-17/123":                         {{Key: []byte("parcel-9"), Data: bytes.Repeat([]byte(`{"status":"scanned"}`), 500)}},
		"0194417c-93a5-7cc3-98c4-dc0c0c07398f": {{Data: empty}, {IsDataNull: true, Key: empty}, {Data: []byte("3"), ProducerTime: client.NewProducerTime(1250)}},
		"01JGZ8Q4V5T3X7N2M9K6B1C0DE":           {{Headers: []client.Header{{Name: "a", Value: []byte("1")}, {Name: "a", Value: empty}, {Name: "b", IsValueNull: true}}}},
	} {
		_, err := cluster.native.Append(ctx, name+":"+requestID, events...)
		requireNoError(t, err)
	}
	receipt, err := cluster.native.AppendAfterAny(ctx, name+":after", name+":plain", client.Event{Data: []byte("after")})
	requireNoError(t, err)
	for _, cursor := range []string{name + "-kept", name + "-deleted"} {
		_, err = cluster.native.SaveCursor(ctx, cursor, receipt.Offset)
		requireNoError(t, err)
	}
	requireNoError(t, cluster.native.DeleteCursor(ctx, name+"-deleted"))

	createReadToken(t, cluster, name+"-kept")

	kafka := cluster.newFranzClient(kgo.ConsumeTopics(event.WholeLogTopic), kgo.ConsumerGroup(name+"-group"), kgo.DisableAutoCommit())
	requireNoError(t, kafka.ProduceSync(ctx, kgo.KeyStringRecord("key", "kafka")).FirstErr())
	requireNoError(t, kafka.CommitRecords(ctx, pollRecords(t, kafka, 2)...))
	kafka.Close()

	appendTopicData(t, cluster, name)
	appendConditionalData(t, cluster, name)
}

// appendTopicData creates a topic with native and Kafka events, a group that has read them, and a token that is limited to it.
func appendTopicData(t *testing.T, cluster kafkaCluster, name string) {
	ctx, topic := newWaitContext(t), name+"-scans"
	_, err := cluster.native.CreateTopic(ctx, topic, 3)
	requireNoError(t, err)
	_, err = cluster.native.Append(ctx, name+":topics",
		client.Event{Topic: topic, Key: []byte("parcel-1")}, client.Event{Topic: topic, Key: []byte("parcel-2")}, client.Event{Topic: name + "-automatic"})
	requireNoError(t, err)
	cluster.runCommand("token", "create", "--name", name+"-limited", "--scope", "append,read", "--topics", topic, "--request-id-prefix", name+"/",
		"--cursor-prefix", name, "--output", filepath.Join(t.TempDir(), "token"))

	kafka := cluster.newFranzClient(kgo.DefaultProduceTopic(topic), kgo.ConsumeTopics(topic), kgo.ConsumerGroup(name+"-readers"), kgo.DisableAutoCommit())
	requireNoError(t, kafka.ProduceSync(ctx, kgo.KeyStringRecord("parcel-3", "first"), kgo.KeyStringRecord("parcel-4", "second")).FirstErr())
	requireNoError(t, kafka.CommitRecords(ctx, pollRecords(t, kafka, 4)...))
	kafka.Close()
}
