package e2e

import (
	"errors"
	"net/http"
	"reflect"
	"slices"
	"testing"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

func (c testCluster) requireTopics(memberName string, expected ...client.Topic) {
	c.t.Helper()
	if topics, err := connectToMember(c.t, c.GetMember(memberName)).ListTopics(c.t.Context()); err != nil || !slices.Equal(topics, expected) {
		c.t.Fatalf("%s lists %+v with error %v, expected %+v", memberName, topics, err, expected)
	}
}

func TestTopicsAndWritersSurviveRestartsAndARestore(t *testing.T) {
	t.Parallel()
	config := planArchiveCluster(t, newArchiveDirectory(t))
	config.IsSecure = true
	cluster := startPlannedCluster(t, config)
	admin, depot := connectToMember(t, cluster.GetMember("gateway-1")), cluster.connectWithToken("gateway-1", cluster.createToken("append"))
	if _, err := depot.CreateTopic(t.Context(), "payments", 3); !errors.Is(err, client.ErrForbidden) {
		t.Errorf("creation without the admin scope has the error %v, expected forbidden", err)
	}
	_, err := admin.CreateTopic(t.Context(), "payments", 3)
	requireNoError(t, err)
	cluster.appendFiller(1)
	events := []client.Event{
		{Data: []byte("a"), Topic: "scans", Key: []byte("DE-1")}, {Data: []byte("b")},
		{Data: []byte("c"), Topic: "payments", ProducerPartition: client.NewProducerPartition(2)},
	}
	_, err = depot.Append(t.Context(), "mixed", events...)
	requireNoError(t, err)
	if receipt, err := admin.Append(t.Context(), "mixed", events...); err != nil || !receipt.Duplicate {
		t.Errorf("a resend with another token has %+v and error %v, expected a duplicate", receipt, err)
	}
	if _, err := depot.Append(t.Context(), "mixed", events[0], events[1], client.Event{Data: []byte("c"), Topic: "refunds"}); !errors.Is(err, client.ErrRequestIDConflict) {
		t.Errorf("a resend with another topic has the error %v, expected a conflict", err)
	}
	requireState := func() {
		t.Helper()
		for i, record := range cluster.requireEqualLogs()[1:4] {
			if !reflect.DeepEqual(record.Event, events[i]) || record.Writer != "append" {
				t.Fatalf("read %+v, expected %+v from the writer append", record, events[i])
			}
		}
		cluster.requireTopics("follower-1", client.Topic{Name: "events", PartitionCount: 1}, client.Topic{Name: "payments", PartitionCount: 3},
			client.Topic{Name: "scans", PartitionCount: client.DefaultPartitionCount, FirstOffset: 1})
	}
	requireState()

	// The events are then only in the archive, so the wiped voter gets the topics from a checkpoint.
	offset := cluster.archiveEvent("last")
	requireNoError(t, cluster.Wipe("voter-2"))
	cluster.waitForStatus(hasRemoved(offset + 1))
	cluster.restartAll()
	cluster.transferLeadership("--to", "voter-2")
	requireState()

	cluster.waitForStatus(hasArchived(cluster.appendFiller(1)))
	cluster.loseAllDisks()
	startRestore(t, config).waitForExit(0, "The archive ends at offset")
	cluster = startPlannedCluster(t, config)
	requireState()
	cluster.requireIntactDisks()
}

func TestEveryMemberRecordsTheWriter(t *testing.T) {
	t.Parallel()
	cluster := startPlannedCluster(t, planCluster(t, localcluster.Config{VoterCount: 3, GatewayCount: 1, IsSecure: true}))
	names, tokenPath := cluster.ListMembers().ListNames(), cluster.createToken("append")
	for _, name := range names {
		_, err := cluster.connectWithToken(name, tokenPath).Append(t.Context(), name, client.Event{})
		requireNoError(t, err)
	}
	if records := cluster.requireEqualLogs(); len(records) != len(names) || slices.ContainsFunc(records, func(r client.Record) bool { return r.Writer != "append" }) {
		t.Errorf("the log is %+v, expected %d events with the writer append", records, len(names))
	}
}

func TestTopicsOverHTTP(t *testing.T) {
	t.Parallel()
	url := startCluster(t).GetMember("follower-1").HTTPURL + "/v1/topics"
	const scans = `{"name":"scans","partition_count":4,"first_offset":0}`
	requireHTTPText(t, http.MethodGet, url+"/scans", "", http.StatusNotFound, "does not exist")
	for _, body := range []string{`{"partitions":4}`, `{"partition_count":"4"}`, `{"partition_count":-1}`, `{"partition_count":257}`, `4`} {
		requireHTTPText(t, http.MethodPut, url+"/scans", body, http.StatusBadRequest, "1 to 256")
	}
	requireHTTPText(t, http.MethodPut, url+"/a%20b", "", http.StatusBadRequest, "ASCII letters")
	requireHTTPText(t, http.MethodPut, url+"/scans", "\uFEFF{\"partition_count\":4}\r\n", http.StatusCreated, scans)
	requireHTTPText(t, http.MethodPut, url+"/scans", `{"partition_count":4}`, http.StatusOK, scans)
	requireHTTPText(t, http.MethodPut, url+"/scans", "", http.StatusPreconditionFailed, "already has a partition count of 4")
	requireHTTPText(t, http.MethodGet, url+"/scans", "", http.StatusOK, scans)
	requireHTTPText(t, http.MethodGet, url, "", http.StatusOK, `{"topics":[{"name":"events","partition_count":1,"first_offset":0},`+scans+`]}`)
}

func TestResentAppendsKeepTheirTopicAndWriter(t *testing.T) {
	t.Parallel()
	cluster := startSecureCluster(t)
	leader, _ := cluster.findLeader()
	load := cluster.startCommand("bench", "--rate", "300", "--duration", "2s", "--topics", "scans,payments", "--keys", "100")
	load.waitForOutput("measuring")
	requireNoError(t, cluster.Kill(leader))
	load.waitForExit(0, "events read back")
	for _, record := range readLog(t, cluster.GetMember("follower-1")) {
		if record.Writer != "admin" || record.Topic == "" {
			t.Fatalf("read %+v, expected a topic and the writer admin", record)
		}
	}
}
