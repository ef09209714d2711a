//go:build integration

package e2e

import (
	"net/http"
	"testing"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

func TestReleasedMemberRefusesLimitedTokensAndItsCursorsStayShared(t *testing.T) {
	config := planCluster(t, localcluster.Config{VoterCount: 1, FollowerCount: 1, GatewayCount: 1, IsSecure: true})
	c := startMixedCluster(t, config, buildReleasedBinary(t, wire.FeatureLevel1), func(localcluster.Member) bool { return true })
	c.restartWithBinary(c.currentBinary, "follower-1")
	c.restartWithBinary(c.currentBinary, "voter-1")
	billing, analytics := c.issueToken("create --name billing --scope read"), c.issueToken("create --name analytics --scope read")
	const createLimited = "create --name depot-7 --scope append --topics scans"
	c.expectCommand(c.GetClientSource().TokenFile, "token "+createLimited, 1, "needs feature level 2")
	// Each release creates one cursor, and moves the other's with another token.
	moveCursors := func() {
		for _, members := range [][2]string{{"gateway-1", "follower-1"}, {"follower-1", "gateway-1"}} {
			saved, err := c.connectWithToken(members[0], billing).SaveCursor(newWaitContext(t), members[0], 0)
			requireNoError(t, err)
			other := c.connectWithToken(members[1], analytics)
			saved, err = other.GetCursor(newWaitContext(t), saved.Name)
			requireNoError(t, err)
			_, err = other.AdvanceCursor(newWaitContext(t), saved, 0)
			requireNoError(t, err)
		}
	}
	moveCursors()
	c.restartWithBinary(c.currentBinary, "gateway-1")
	c.waitForStatus(hasMaxFeatureLevel, c.ListMembers().ListNames()...)
	moveCursors()

	c.startReleasedCommand("cursors", "set", "new", "0", "--token-file", billing).waitForExit(0, "")
	c.startReleasedCommand("cursors", "delete", "new", "--token-file", analytics).waitForExit(1, `belongs to the token name "billing"`)
	depot := c.issueToken(createLimited)
	c.startReleasedCommand("token", "list").waitForExit(0, "depot-7")

	linkBinary(t, c.releasedBinary, c.GetMember("gateway-1"))
	requireNoError(t, c.Restart("gateway-1"))
	c.waitForLog("gateway-1", "too old for the cluster")
	if code := c.sendHTTPS("gateway-1", "POST /v1/events", depot, "Idempotency-Key", "a").StatusCode; code != http.StatusUnauthorized {
		t.Errorf("the released member answers a limited token with status %d, expected 401", code)
	}
	_, err := c.connectWithToken("gateway-1", depot).GetStatus(t.Context(), "")
	expectError(t, "a native connection to the released member", err, client.ErrUnauthenticated)
}
