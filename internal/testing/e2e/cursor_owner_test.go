package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/client"
)

func TestCursorBelongsToTheTokenNameThatCreatedIt(t *testing.T) {
	t.Parallel()
	c := startLimitsCluster(t)
	billing, analytics := c.issueToken("create --name billing --scope read"), c.issueToken("create --name analytics --scope read")
	const path, writePath = " /v1/cursors/invoices ", " /v1/cursors/invoices?if_version=any "
	c.expectHTTPS("follower-1", billing, "PUT"+writePath+`{"next_offset":1}`, http.StatusOK, `"owner":"billing"`)
	requireNoError(t, c.Restart("voter-1"))
	c.waitUntilReady()
	for _, member := range c.ListMembers().ListNames() {
		for _, request := range []string{"PUT" + writePath + `{"next_offset":0}`, "PUT" + writePath + `{"next_offset":0,"owner":"analytics"}`, "DELETE" + writePath} {
			c.expectHTTPS(member, analytics, request, http.StatusForbidden, "belongs to the token name")
		}
		c.expectHTTPS(member, analytics, "GET"+path, http.StatusOK, `"next_offset":1`)
	}
	for _, command := range []string{"cursors set invoices 0", "cursors delete invoices", "cursors set-owner invoices analytics", "tail --cursor invoices"} {
		c.expectCommand(analytics, command, 1, `belongs to the token name "billing"`)
	}
	c.expectCommand(analytics, "cursors set reports 0", 0, "")
	c.expectCommand(analytics, "cursors prune end --yes", 1, "deleted 1 cursor\nquorlog: kept 1 cursor")

	// An admin's write keeps the owner, and another token with the owner's name has the owner's rights.
	c.expectCommand(c.admin, "cursors set invoices 2", 0, "")
	document := c.expectHTTPS("gateway-1", billing, "GET"+path, http.StatusOK, `"owner":"billing"`)
	c.expectHTTPS("gateway-1", c.issueToken("renew billing"), "PUT"+path+document, http.StatusOK, `"next_offset":2`)
	c.expectHTTPS("gateway-1", billing, "PUT"+writePath+`{"next_offset":0,"owner":""}`, http.StatusForbidden, "needs the scope admin")
	c.expectHTTPS("gateway-1", c.admin, "PUT"+writePath+`{"next_offset":0,"owner":"a b"}`, http.StatusBadRequest, "owner is")

	c.expectCommand(c.admin, "cursors set-owner invoices analytics", 0, "analytics")
	c.expectCommand(billing, "cursors set invoices 3", 1, `belongs to the token name "analytics"`)
	c.runCommand("cursors", "set-owner", "invoices", "")
	for _, token := range []string{billing, analytics, billing} {
		c.expectCommand(token, "cursors set invoices 3", 0, "")
	}
}

func TestLimitedTokenUsesOnlyItsCursors(t *testing.T) {
	t.Parallel()
	c := startLimitsCluster(t)
	c.expectHTTPS("gateway-1", c.admin, `PUT /v1/cursors/billing?if_version=any {"next_offset":1,"owner":""}`, http.StatusOK, "")
	for _, request := range []string{"GET /v1/cursors/billing", "DELETE /v1/cursors/billing?if_version=any", `PUT /v1/cursors/billing?if_version=any {"next_offset":0}`, `PUT /v1/cursors/new?if_version=any {"next_offset":0}`} {
		c.expectHTTPS("gateway-1", c.tracking, request, http.StatusForbidden, "limited to cursors")
	}
	for _, command := range []string{"cursors set billing 0", "cursors delete billing", "tail --topic scans --cursor billing"} {
		c.expectCommand(c.tracking, command, 1, "limited to cursors")
	}
	c.expectCommand(c.tracking, "cursors set tracking/eu 1", 0, "")
	lists := c.expectCommand(c.tracking, "cursors", 0, "tracking/eu") + c.expectHTTPS("gateway-1", c.tracking, "GET /v1/cursors", http.StatusOK, "tracking/eu")
	if strings.Contains(lists, "billing") {
		t.Errorf("a list has a cursor outside the prefix:\n%s", lists)
	}
}

func TestOnlyOneOfConcurrentCreatorsOwnsACursor(t *testing.T) {
	t.Parallel()
	c := startLimitsCluster(t)
	clients := map[string]*client.Client{}
	for _, name := range c.ListMembers().ListNames() {
		clients[name] = c.connectWithToken(name, c.issueToken("create --scope read --name "+name))
	}
	for index := range 30 {
		ctx, cursorName := newWaitContext(t), fmt.Sprint("cursor-", index)
		var creators sync.WaitGroup
		winners := make(chan string, len(clients))
		for tokenName, connected := range clients {
			creators.Go(func() {
				if _, err := connected.SaveCursor(ctx, cursorName, 0); err == nil {
					winners <- tokenName
				} else if !errors.Is(err, client.ErrForbidden) {
					t.Error(err)
				}
			})
		}
		creators.Wait()
		if stored, err := clients["voter-1"].GetCursor(ctx, cursorName); err != nil || len(winners) != 1 || stored.Owner != <-winners {
			t.Fatalf("the cursor is %+v with the error %v, expected the only successful creator as its owner", stored, err)
		}
	}
}

func TestKafkaGroupKeepsItsOwnerWhenAnAdminResetsItsOffsets(t *testing.T) {
	t.Parallel()
	c, ctx := startLimitsCluster(t), newWaitContext(t)
	admin := connectToKafka(c.testCluster)
	billing, analytics := admin.useNewToken("billing", "--scope=read"), admin.useNewToken("analytics", "--scope=read")
	expectCommit := func(sender kafkaCluster, partition int32, expected error) {
		t.Helper()
		topics := []kmsg.OffsetCommitRequestTopic{{Topic: "scans", Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Partition: partition}}}}
		response, err := (&kmsg.OffsetCommitRequest{Group: "tracking", Generation: -1, Topics: topics}).RequestWith(ctx, sender.newFranzClient())
		requireNoError(t, err)
		expectError(t, fmt.Sprint("the commit of partition ", partition), kerr.ErrorForCode(response.Topics[0].Partitions[0].ErrorCode), expected)
	}
	expectCommit(billing, 0, nil)
	expectCommit(analytics, 1, kerr.GroupAuthorizationFailed)
	for _, name := range []string{"tracking", "tracking@scans:1"} {
		c.expectCommand(c.tracking, "cursors set "+name+" 0", 1, `belongs to the token name "billing"`)
	}
	expectCommit(admin, 1, nil)
	expectCommit(billing, 1, nil)
	c.expectCommand(c.admin, "cursors set-owner tracking analytics", 0, "tracking@scans:1")
	expectCommit(billing, 0, kerr.GroupAuthorizationFailed)
	expectCommit(analytics, 0, nil)
}
