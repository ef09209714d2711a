package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/read/keyindex"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

// The smallest run of the key index, and the smallest that is archived, cover these event counts.
const smallestRunEvents, archivedRunEvents = 1 << 18, 1 << 22

func TestKeyLookupUsesTheIndexOnEveryMember(t *testing.T) {
	t.Parallel()
	cluster := startPlannedCluster(t, planCluster(t, localcluster.Config{VoterCount: 1, FollowerCount: 3, GatewayCount: 1, DeferredNames: []string{"follower-2"}}))
	workload := keyWorkload{eventCount: 700_000}
	workload.fillLog(t, cluster.GetMember("voter-1"), 0)
	requireLookups := func(lookup keyLookup) {
		t.Helper()
		for _, offset := range []client.Offset{workload.eventCount - keyClassCount, 1, 3, depotClass} {
			// On a loaded machine a page can end early, but it must never be wrong.
			waitUntil(t, func() error {
				page := lookup(t, workload.getKey(offset), 0)
				requireNoError(t, workload.checkEvents(offset, page))
				return workload.checkCoverage(page)
			})
		}
	}
	cluster.waitForKeyIndex("follower-1", workload.eventCount)
	cluster.waitForStatus(func(s service.Status) bool { return s.KeyIndex == nil }, "follower-3")
	for _, name := range []string{"follower-1", "follower-3", "gateway-1", "voter-1"} {
		requireLookups(newHTTPKeyLookup(cluster.GetMember(name)))
		requireLookups(newClientKeyLookup(t, cluster.GetMember(name)))
	}

	requireNoError(t, errors.Join(cluster.StartDeferredMembers(), cluster.WaitUntilReady(newWaitContext(t))))
	if status := cluster.waitForKeyIndex("follower-2", workload.eventCount); status.ScannedEventCount != 0 {
		t.Errorf("the new follower has the status %+v, expected it to copy every run", status)
	}
	requireLookups(workload.newCommandKeyLookup(cluster, cluster.config.Executable))
	lastOffset := workload.eventCount - keyClassCount
	requireNoError(t, checkContains(cluster.runCommand("tail", "--key", workload.getKey(lastOffset), "--from", "0", "--limit", "1"), string(workload.buildEvent(lastOffset).Data)))

	follower := cluster.GetMember("follower-2")
	requireNoError(t, cluster.Kill("follower-1", "follower-2"))
	paths, err := filepath.Glob(filepath.Join(follower.DataDirectory, keyindex.DirectoryName, "*.entries"))
	requireNoError(t, err)
	requireNoError(t, errors.Join(os.Truncate(paths[0], 100), cluster.Restart("follower-2")))
	cluster.waitForKeyIndex("follower-2", workload.eventCount)
	requireLookups(newHTTPKeyLookup(follower))
	cluster.waitForStatus(func(s service.Status) bool {
		return s.KeyIndex.ScannedEventCount == smallestRunEvents && s.KeyIndex.MissingEventCount == 0
	}, "follower-2")
}

func TestNewFollowerFindsArchivedKeysWithoutAScan(t *testing.T) {
	t.Parallel()
	cluster := startPlannedCluster(t, planArchiveCluster(t, newArchiveDirectory(t)))
	producer := connectToMember(t, cluster.GetMember("gateway-1")).NewProducer(client.ProducerConfig{})
	const appendEvents, keyPeriod = 1 << 13, 50
	var expected []client.Offset
	events := make([]client.Event, appendEvents)
	for number := range archivedRunEvents / appendEvents {
		if events[0].Key = fmt.Append(nil, "parcel-", number%keyPeriod); number%keyPeriod == 7 {
			expected = append(expected, client.Offset(number*appendEvents))
		}
		requireNoError(t, producer.Append(t.Context(), fmt.Sprint("scan/", number), nil, events...))
	}
	requireNoError(t, producer.Close(t.Context()))
	endOffset := cluster.appendFiller(windowEventCount)
	cluster.waitForStatus(hasRemoved(archivedRunEvents))
	cluster.waitForStatus(func(s service.Status) bool { return s.KeyIndex.ArchivedRunCount == 1 }, "follower-1")

	requireNoError(t, cluster.Wipe("follower-1"))
	if status := cluster.waitForKeyIndex("follower-1", endOffset); status.ScannedEventCount != 0 || status.ArchivedRunCount != 1 {
		t.Errorf("the new follower has the status %+v, expected it to use the archived run", status)
	}
	for _, member := range cluster.ListMembers() {
		waitUntil(t, func() error {
			page := newHTTPKeyLookup(member)(t, "parcel-7", 0)
			count, _ := slices.BinarySearch(expected, page.NextOffset)
			if !slices.EqualFunc(page.Events, expected[:count], func(actual keyEvent, offset client.Offset) bool { return actual.Offset == offset }) {
				t.Fatalf("%s returned %+v, expected the offsets %v", member.Name, page, expected)
			}
			return keyWorkload{eventCount: endOffset}.checkCoverage(page)
		})
	}
}
