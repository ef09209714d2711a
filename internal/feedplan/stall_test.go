package feedplan

import (
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/clock"
	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/service"
)

func TestFeedIsSteadyOnlyWhileBusyUninterruptedAndCurrent(t *testing.T) {
	request, err := event.NewAppend("x", "", event.Event{Data: make([]byte, steadyBytes/4)})
	if err != nil {
		t.Fatal(err)
	}
	small, large := event.BuildBatch(event.Tip{}, 1, 0, 1, nil), event.BuildBatch(event.Tip{}, 1, 0, 1, []event.Append{request})
	var detector StallDetector
	var now clock.Instant
	for i, phase := range []struct {
		batch      event.Batch
		frameCount int
		interval   time.Duration
		tipIndex   event.Index
		expected   bool
	}{
		{small, 10 * steadyFrameCount, 1, 0, false},
		{large, 4, StallTimeout, 0, true},
		{large, 1, StallTimeout + 1, 0, false},
		{large, steadyFrameCount - 2, 1, 0, false},
		{large, 1, 1, 1 + maxSteadyLagBatches, true},
		{large, steadyFrameCount, 1, 2 + maxSteadyLagBatches, false},
	} {
		isSteady := false
		for range phase.frameCount {
			now = now.Add(phase.interval)
			isSteady = detector.ObserveBatches(now, []event.Batch{phase.batch}, phase.tipIndex)
		}
		if isSteady != phase.expected {
			t.Errorf("isSteady is %t after phase %d", isSteady, i)
		}
	}
}

func TestOnlyRemoteParentHasBackupAndNeverTheLeader(t *testing.T) {
	topology := Topology{Role: service.RoleFollower, Voters: buildEndpoints("v", 3), Followers: buildEndpoints("f", 30)}
	for i := range topology.Voters {
		topology.Voters[i].Address = topology.Voters[i].Name + ":7400"
	}
	assignHosts(topology.Followers, 20)
	for i, follower := range topology.Followers {
		topology.Name, topology.Leader = follower.Name, topology.Voters[i%3].Name
		parent := topology.RankParents()[0]
		backup, exists := topology.SelectBackup(parent)
		if exists != (parent.GetHost() != follower.GetHost()) || backup.Source.GetHost() == parent.GetHost() || backup.Source.Name == topology.Leader {
			t.Errorf("%v with parent %v has backup %v", follower, parent, backup.Source)
		}
	}
}
