package e2e

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

func hasAllAssignments(status service.Status) bool {
	return !slices.ContainsFunc(status.Assignments, func(assignment service.VoterAssignment) bool { return assignment.DirectoryID == 0 })
}

func TestAllVotersMoveUnderLoadWithoutAFailedAppend(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ keepsDisk, isSecure bool }{{false, true}, {true, false}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			cluster := startPlannedCluster(t, planCluster(t, localcluster.Config{VoterCount: 5, FollowerCount: 1, GatewayCount: 2, IsSecure: test.isSecure}))
			basePort, load := reserveBasePort(t, 5), cluster.startLoad()
			for index, name := range cluster.ListMembers().FilterByRole(service.RoleVoter).ListNames() {
				address := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), uint16(basePort+2*index))
				requireNoError(t, cluster.MoveVoter(newWaitContext(t), name, address, test.keepsDisk))
				load.waitForProgress()
			}
			// The first voter's --voters now has no peer's address.
			requireNoError(t, cluster.Reboot("voter-1"))
			load.verifyTrace()
		})
	}
}
