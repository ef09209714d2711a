//go:build integration

package e2e

import (
	"testing"

	"github.com/quorlog/quorlog/internal/credentials"
)

func TestDashboardAsksForATokenAndUsesItWithoutAQuorum(t *testing.T) {
	t.Parallel()
	cluster := startSecureCluster(t)
	token, err := credentials.ReadTokenFile(cluster.createToken("monitor"))
	requireNoError(t, err)
	requireNoError(t, cluster.Kill("voter-1", "voter-2"))
	page := openPage(t, cluster.GetMember("gateway-1").HTTPURL)
	page.Timeout(waitTimeout).MustElement("#token").MustWaitVisible().MustInput(token)
	page.MustElement("#sign-in button").MustClick()
	waitForText(t, page, "#summary", "No quorum")
	waitForText(t, page, "#replicas", "voter-1\tunreachable", "follower-1\tserving")
}
