package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

func (c testCluster) readAuditTrail() []client.AuditEntry {
	c.t.Helper()
	var page client.AuditPage
	requireNoError(c.t, json.Unmarshal([]byte(c.runCommand("audit", "--json")), &page))
	return page.Entries
}

// requireAuditEntries compares the entries after the first skippedCount with "TOKEN ACTION TARGET". It ignores
// repetitions, because a command repeats a write whose reply is late.
func (c testCluster) requireAuditEntries(skippedCount int, expected ...string) []client.AuditEntry {
	c.t.Helper()
	entries := c.readAuditTrail()
	var actual []string
	for _, entry := range entries[skippedCount:] {
		actual = append(actual, fmt.Sprintf("%s %s %s", entry.TokenName, entry.Action, entry.Target))
	}
	if !slices.Equal(slices.Compact(actual), expected) {
		c.t.Fatalf("the audit trail has\n%s\nexpected\n%s", strings.Join(actual, "\n"), strings.Join(expected, "\n"))
	}
	return entries
}

func TestAuditTrailNamesTheActorsAndSurvivesTrimWipeAndRestore(t *testing.T) {
	t.Parallel()
	config := planArchiveCluster(t, newArchiveDirectory(t))
	config.IsSecure = true
	cluster := startPlannedCluster(t, config)
	billingToken, auditToken := cluster.issueToken("create --name billing --scope read,append"), cluster.createToken("audit")
	billing := cluster.connectWithToken("gateway-1", billingToken)
	admin := cluster.connectWithToken("gateway-1", cluster.GetClientSource().TokenFile)
	cluster.runCommand("topics", "create", "payments")
	cluster.runCommand("append", "first")
	cluster.runCommand("append", "second")
	for _, save := range []struct {
		writer *client.Client
		offset client.Offset
	}{{billing, 1}, {billing, 2}, {billing, 1}, {admin, 2}} {
		_, err := save.writer.SaveCursor(newWaitContext(t), "report", save.offset)
		requireNoError(t, err)
	}
	for _, writer := range []*client.Client{billing, billing, admin} {
		_, err := writer.StartWriter(newWaitContext(t), "refunds")
		requireNoError(t, err)
	}
	cluster.runCommand("writers", "delete", "refunds")
	cluster.expectCommand(billingToken, "cursors set <b>\u202e 2", 0, "")
	cluster.runCommand("cursors", "set-owner", "report", "audit")
	cluster.expectCommand(billingToken, "cursors delete report", 1, "forbidden")
	cluster.runCommand("cursors", "delete", "report")
	cluster.runCommand("config", "set", "trim-grace-period", "1s")
	cluster.runTrim("--before", "1", "--dry-run")
	cluster.runTrim("--before", "1")
	cluster.expectCommand(billingToken, "audit", 1, "needs the scope audit")
	cluster.runCommand("token", "revoke", "billing")
	cluster.runCommand("token", "revoke", "billing")
	entries := cluster.requireAuditEntries(0,
		"admin token.create admin", "admin token.create billing", "admin token.create audit", "admin topic.create payments",
		"billing cursor.set report", "admin cursor.set report", "billing writer.start refunds", "admin writer.start refunds", "admin writer.delete refunds",
		"billing cursor.set <b>\u202e", "admin cursor.set report", "admin cursor.delete report", "admin setting.set trim-grace-period",
		"admin log.trim log", "admin token.revoke billing")
	if rewind := entries[4]; rewind.Detail != "from offset 2 to 1" || rewind.Member != "gateway-1" || !strings.Contains(entries[1].Detail, "ID "+rewind.TokenID+",") {
		t.Errorf("the rewind has the entry %+v, and its token %+v", rewind, entries[1])
	}
	cluster.expectCommand(auditToken, "audit --since 1h", 0, `<b>\u202e`)
	cluster.expectCommand(auditToken, "read", 1, "forbidden")
	body, err := io.ReadAll(cluster.sendHTTPS("follower-1", "GET /v1/audit?order=newest&limit=1", auditToken).Body)
	if err != nil || !strings.Contains(string(body), `"action":"token.revoke"`) || !strings.Contains(string(body), `"has_more":true`) {
		t.Errorf("the newest entry is %s, with the error %v", body, err)
	}

	cluster.runCommand("append", "archived")
	cluster.waitForStatus(hasArchived(3))
	requireNoError(t, cluster.Wipe("voter-2"))
	cluster.waitForStatus(func(s service.Status) bool {
		return s.IsReady && len(s.Assignments) > 1 && s.Assignments[1].Generation > 0
	}, "voter-2")
	cluster.restartAll()
	cluster.transferLeadership("--to", "voter-2")
	if actual := cluster.readAuditTrail(); !reflect.DeepEqual(actual[:len(entries)], entries) || actual[len(entries)].Action != event.AuditVoterAssign {
		t.Fatalf("the wiped voter has the trail %+v", actual)
	}
	leader, _ := cluster.findLeader()
	cluster.transferLeadership()
	entries = cluster.readAuditTrail()
	if last := entries[len(entries)-1]; last.Action != event.AuditLeaderTransfer || last.TokenName != "admin" {
		t.Errorf("after the transfer from %s the last entry is %+v", leader, last)
	}

	cluster.runCommand("append", "archived too")
	clusterID := cluster.waitForStatus(hasArchived(4)).ClusterID
	cluster.loseAllDisks()
	startRestore(t, config).waitForExit(0, "")
	cluster = startPlannedCluster(t, config)
	if actual := cluster.requireAuditEntries(len(entries), " cluster.restore "+clusterID); !reflect.DeepEqual(actual[:len(entries)], entries) {
		t.Errorf("the restored cluster has the trail %+v", actual)
	}
}

func TestFloodOfTheAuditTrailIsRefused(t *testing.T) {
	t.Parallel()
	cluster := startSecureCluster(t)
	cluster.runCommand("config", "set", "audit-pool-kib", "16")
	token := cluster.createToken("read")
	reader := cluster.connectWithToken("gateway-1", token)
	var err error
	for count := 0; count < 100 && err == nil; count++ {
		_, err = reader.SetCursor(newWaitContext(t), "report", 0)
	}
	if !errors.Is(err, client.ErrStorageFull) || !errors.Is(err, client.ErrRefused) || !strings.Contains(err.Error(), "audit-pool-kib") {
		t.Fatalf("the flood ended with %v", err)
	}
	_, err = reader.SaveCursor(newWaitContext(t), "report", 0)
	requireNoError(t, err)
	if response := cluster.sendHTTPS("gateway-1", `PUT /v1/cursors/report?if_version=any&audit=1 {"next_offset":0}`, token); response.StatusCode != http.StatusInsufficientStorage {
		t.Errorf("a further change has the status %d", response.StatusCode)
	}
	cluster.startCommand("status").waitForExit(0, "the audit trail has")
	cluster.runCommand("config", "set", "audit-pool-kib", "32")
	cluster.expectCommand(token, "cursors delete report", 0, "deleted")
}

func TestEachVoterRecordsAForkOnce(t *testing.T) {
	t.Parallel()
	layout := localcluster.Config{VoterCount: 3, GatewayCount: 1}
	parentConfig, forkConfig := planCluster(t, layout), planCluster(t, layout)
	parent := startPlannedCluster(t, parentConfig)
	parent.runCommand("topics", "create", "payments")
	requireNoError(t, parent.Stop())
	copyDataDirectories(t, parentConfig, forkConfig)
	fork := startPlannedCluster(t, forkConfig)
	// The voters restart while they may have committed the entry, and not yet removed its file.
	fork.restartAll()
	for _, name := range []string{"voter-1", "voter-2", "voter-3"} {
		waitUntil(t, func() error {
			if fork.countFiles(name, "audit-orders") > 0 {
				return fmt.Errorf("%s still has a stored order", name)
			}
			return nil
		})
	}
	var actual []string
	for _, entry := range fork.readAuditTrail() {
		if entry.Action != event.AuditVoterAssign {
			actual = append(actual, fmt.Sprint(entry.Action, " ", entry.Target))
		}
	}
	if slices.Sort(actual); !slices.Equal(actual, []string{"cluster.fork voter-1", "cluster.fork voter-2", "cluster.fork voter-3", "topic.create payments"}) {
		t.Errorf("the fork has the trail %q", actual)
	}
}
