package swim

import (
	"slices"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/service"
)

func TestDeathCostsUnderSevenPacketsPerMember(t *testing.T) {
	t.Parallel()
	w := newCluster(t, maxRaceProcesses)
	idleCount := 3 * w.measurePacketRate(3*time.Second)
	w.killProcess(w.processes[10])
	addedCount := 3*w.measurePacketRate(3*time.Second) - idleCount
	t.Logf("%.2f added packets per member", addedCount)
	if addedCount >= 7 {
		t.Errorf("a death added %.2f packets per member, expected under 7", addedCount)
	}
}

func TestOnlyTheNextHeartbeatCarriesAGossipedRecord(t *testing.T) {
	w := newCluster(t, 10)
	sender, left := w.processes[0], w.processes[9].self.record
	left.state = stateLeft
	sender.mergeGossip(left)
	for _, expectedCount := range []int{1, 0} {
		sender.effects = Effects{}
		sender.sendHeartbeats()
		heartbeat, err := decodePacket(sender.effects.Packets[0].Payload)
		if err != nil || len(heartbeat.records) != expectedCount {
			t.Fatalf("the heartbeat has %d records and error %v, expected %d records", len(heartbeat.records), err, expectedCount)
		}
	}
}

// Members redial a restarted voter on this change.
func TestRestartIsPublishedWithoutAPrecedingDeath(t *testing.T) {
	w := newCluster(t, 10)
	observer, restarted := w.processes[9], w.processes[0].self.record
	restarted.processID, restarted.incarnation = 100, restarted.incarnation+1
	observer.mergeGossip(restarted)
	changes := observer.Advance(w.now).Changes
	if !slices.ContainsFunc(changes, func(m service.Member) bool { return m.Name == restarted.Name && m.State == service.Alive }) {
		t.Errorf("the changes are %v, expected %s as alive", changes, restarted.Name)
	}
}
