package voter

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/consensus/raft"
)

func TestNotRestoredIsNotOfferedBesideADivergedPeer(t *testing.T) {
	for _, waitReason := range []raft.WaitReason{raft.WaitReasonUnprovenDisk, raft.WaitReasonUnansweredFence} {
		c := &consensus{mesh: &mesh{}}
		c.assignments.Store(&service.VoterAssignments{{Name: "a"}, {Name: "b"}, {Name: "c"}})
		c.replica = raft.NewReplica(raft.Config{VoterCount: 3, Random: rand.New(rand.NewPCG(1, 1))}, 0, raft.DiskImage{})
		if found, _ := c.findRemedyLocked(waitReason); found.attestation != service.AttestNotRestored {
			t.Errorf("wait reason %v offers %q, expected %q", waitReason, found.attestation, service.AttestNotRestored)
		}
		route := &c.mesh.peers[1][laneControl]
		route.mismatch, route.mismatchAt = errDiverged, time.Now().Add(time.Hour)
		if found, _ := c.findRemedyLocked(waitReason); found.attestation != "" || !strings.Contains(found.text, "conflicts") {
			t.Errorf("beside a diverged peer, wait reason %v has the remedy %+v, expected the conflict and no attestation", waitReason, found)
		}
	}
}
