package e2e

import (
	"testing"

	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

func TestTransferLeaderReportsTheLeadersReply(t *testing.T) {
	cluster := startPlannedCluster(t, planCluster(t, localcluster.Config{VoterCount: 1}))
	cluster.startCommand("transfer-leader", "--to", "voter-1").waitForExit(0, "voter-1 is the leader.")
	cluster.startCommand("transfer-leader", "--to", "absent").waitForExit(1, `successor "absent" is not a voter`)
}
