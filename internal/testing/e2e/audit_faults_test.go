package e2e

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

// Each call sets a new cursor, so the cursors tell which calls with an unknown outcome took effect.
func TestAuditTrailMatchesTheChangesUnderFaults(t *testing.T) {
	t.Parallel()
	cluster := startPlannedCluster(t, planCluster(t, localcluster.Config{VoterCount: 3, FollowerCount: 1, GatewayCount: 2}))
	progress := &cursorTrace{}
	var errorsByName sync.Map
	var clients sync.WaitGroup
	defer clients.Wait()
	ctx, stopClients := context.WithCancel(t.Context())
	defer stopClients()
	for _, member := range cluster.ListMembers() {
		connected := connectClient(t, client.Config{Servers: []string{member.Address}, SilenceTimeout: 300 * time.Millisecond})
		clients.Go(func() {
			for number := 0; notify.Sleep(ctx, 20*time.Millisecond); number++ {
				name := fmt.Sprint(member.Name, "-", number)
				callCtx, cancel := context.WithTimeout(t.Context(), time.Duration(1+number%20)*100*time.Millisecond)
				_, err := connected.SetCursor(callCtx, name, 0)
				cancel()
				if errorsByName.Store(name, err); err == nil {
					progress.writeCount.Add(1)
				}
			}
		})
	}
	pauseMember := func(names ...string) error {
		err := cluster.Pause(names...)
		progress.waitForWrites(t)
		return errors.Join(err, cluster.Resume(names...))
	}
	for _, injectFault := range []func(...string) error{cluster.Restart, pauseMember, cluster.Wipe} {
		progress.waitForWrites(t)
		leader, _ := cluster.findLeader()
		requireNoError(t, injectFault(leader))
		cluster.waitUntilReady()
	}
	stopClients()
	clients.Wait()

	// A delayed write may still commit, so the cursors are listed before and after the trail.
	reader := connectToMember(t, cluster.GetMember("gateway-1"))
	listCursors := func() map[string]int {
		cursors, err := reader.ListCursors(newWaitContext(t), "")
		requireNoError(t, err)
		counts := map[string]int{}
		for _, cursor := range cursors {
			counts[cursor.Name] = 1
		}
		return counts
	}
	earlier, entries, later := listCursors(), cluster.readAuditTrail(), listCursors()
	entryCounts, unknownCount := map[string]int{}, 0
	for index, entry := range entries {
		if entryCounts[entry.Target]++; entry.Sequence != uint64(index+1) {
			t.Fatalf("entry %d has the sequence number %d", index+1, entry.Sequence)
		}
	}
	for key, value := range errorsByName.Range {
		name := key.(string)
		err, _ := value.(error)
		count, isUnknown := entryCounts[name], errors.Is(err, client.ErrOutcomeUnknown)
		if isUnknown {
			unknownCount++
		}
		if count < earlier[name] || count > later[name] || !isUnknown && (count == 1) != (err == nil) {
			t.Errorf("the write of %s returned %v and has %d entries; its cursor count was %d and then %d", name, err, count, earlier[name], later[name])
		}
	}
	t.Logf("%d entries, %d unknown outcomes", len(entries), unknownCount)
}
