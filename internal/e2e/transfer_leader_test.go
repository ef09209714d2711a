package e2e

import (
	"os/exec"
	"testing"

	"github.com/quorlog/quorlog/internal/localcluster"
)

func TestTransferLeaderReportsTheLeadersReply(t *testing.T) {
	executable, err := exec.LookPath("quorlog")
	requireNoError(t, err)
	config := localcluster.Config{Executable: executable, Directory: createClusterDirectory(t), VoterCount: 1}
	config.BasePort = reserveBasePort(t, config.CountMembers())
	cluster := startPlannedCluster(t, config)
	startTransfer := func(successor string) *testProcess {
		return startProcess(t, []string{executable, "transfer-leader", "--cluster-file", cluster.ManifestPath(), "--to", successor})
	}
	accepted := startTransfer("voter-1")
	accepted.waitForOutput("voter-1 is the leader.")
	accepted.waitForExit(0, "")
	startTransfer("absent").waitForExit(1, `successor "absent" is not a voter`)
}
