package e2e

import (
	"net/http"
	"testing"

	"github.com/quorlog/quorlog/internal/archive"
	"github.com/quorlog/quorlog/internal/base/service"
)

// The clone has removed its batch at the others' commit position, and only its own archive has it.
func TestVoterOfACopyIsRefusedAlthoughItCannotReadItsArchivedBatches(t *testing.T) {
	t.Parallel()
	ownConfig, otherConfig := planArchiveCluster(t, newArchiveDirectory(t)), planArchiveCluster(t, newArchiveDirectory(t))
	ownArchive := ownConfig.Archive
	ownConfig.Archive = archive.Options{}
	pair := &clusterPair{own: startPlannedCluster(t, ownConfig)}
	requireNoError(t, pair.own.Stop())
	otherConfig = cloneCluster(t, ownConfig, otherConfig)
	pair.other = startPlannedCluster(t, otherConfig)
	pair.other.archiveEvent("other")
	requireNoError(t, pair.other.Stop())
	ownConfig.Archive = ownArchive
	pair.own = startPlannedCluster(t, ownConfig)
	pair.own.waitForStatus(hasArchived(pair.own.appendFiller(1)))

	pair.installOtherDirectory("voter-1")
	// The voter's peers either deny its epoch first, or have it recover as a learner, which then finds the conflict.
	pair.own.waitForStatus(func(s service.Status) bool {
		return hasWarning("has run in a clone")(s) || hasWarning("holds another history")(s)
	}, "voter-1")
	pair.own.appendFiller(1)
	cloned := pair.own.GetMember("voter-1")
	if reply := sendHTTP(t, http.MethodGet, cloned.HTTPURL+"/v1/events/32?consistency=follower", "", ""); reply.StatusCode == http.StatusOK {
		t.Errorf("%s served an event of the clone", cloned.Name)
	}
	// Each commit now needs the clone's disk.
	leader, replicas := pair.own.findLeader()
	requireNoError(t, pair.own.Kill(replicas[1]))
	if reply := postEvent(t, pair.own.GetMember(leader), "unsafe"); reply.StatusCode == http.StatusCreated {
		t.Errorf("%s acknowledged an append with the clone's disk", leader)
	}
	requireNoError(t, pair.own.Restart(replicas[1]))
	requireNoError(t, pair.own.Wipe("voter-1"))
	pair.own.waitForStatus(func(s service.Status) bool { return s.IsReady && s.EndOffset >= 2 })
}
