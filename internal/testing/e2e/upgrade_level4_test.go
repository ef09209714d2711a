//go:build integration

package e2e

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

const ledgerTopic, ledgerKey, ledgerWriter, ledgerCursor = "ledger", "P-17", "billing", "worker"

// The cases run one after another, because each applies a fixed load in real time.
func TestUpgradeFromTheReleasedVersionOfLevel4(t *testing.T) {
	released := buildReleasedBinary(t, release040)
	isAnyMember := func(localcluster.Member) bool { return true }
	t.Run("documented order, with trims, a group and conditions", func(t *testing.T) {
		config := planArchiveCluster(t, newArchiveDirectory(t))
		config.IsSecure, config.GatewayCount = true, 2
		config.BasePort = reserveBasePort(t, config.CountMembers())
		c := startMixedCluster(t, config, released, isAnyMember)
		leader, replicas := c.findLeader()
		c.upgradeWithTrims(slices.Concat(c.listNames(service.RoleGateway), c.listNames(service.RoleFollower), replicas, []string{leader}))
	})
	t.Run("voters first", func(t *testing.T) {
		config := planCluster(t, localcluster.Config{VoterCount: 3, FollowerCount: 1, GatewayCount: 2})
		c := startMixedCluster(t, config, released, isAnyMember)
		leader, replicas := c.findLeader()
		c.upgradeUnderLoad(slices.Concat([]string{leader}, replicas, c.listNames(service.RoleFollower), c.listNames(service.RoleGateway)))
	})
	t.Run("released members cannot join a new cluster", func(t *testing.T) {
		config := planCluster(t, localcluster.Config{VoterCount: 3, FollowerCount: 1, GatewayCount: 2})
		startMixedCluster(t, config, released, func(localcluster.Member) bool { return false }).requireReleasedMembersAreRefused()
	})
}

// upgradeWithTrims upgrades the members in the order of names, and trims with the command of each release after each restart.
func (c mixedCluster) upgradeWithTrims(names []string) {
	c.startReleasedCommand("topics", "create", ledgerTopic, "--versioned", "--partitions", "1").waitForExit(0, "")
	c.startReleasedCommand("cursors", "set", ledgerCursor, "0").waitForExit(0, "")
	kafka := connectToKafka(c.testCluster)
	load := startLedgerLoad(kafka)
	trimWithBothReleases := func() {
		for _, startCommand := range []func(...string) *testProcess{c.startReleasedCommand, c.startCommand} {
			offset := load.waitForCommittedProgress()
			startCommand("trim", "--before", fmt.Sprint(offset)).waitForExit(0, "")
			c.waitForStatus(func(s service.Status) bool { return s.StartOffset > load.startOffset }, c.listNames(service.RoleVoter)...)
			load.startOffset = max(load.startOffset, waitForValue(c.t, c.GetMember("voter-1").FetchStatus).StartOffset)
		}
	}
	trimWithBothReleases()
	for _, name := range names {
		c.requireReleasedFeatureLevel()
		releasedLoad := c.startReleasedLoad()
		c.restartWithBinary(c.currentBinary, name)
		releasedLoad.waitForExit(0, "events read back")
		trimWithBothReleases()
	}
	c.waitForStatus(hasMaxFeatureLevel, names...)
	trimWithBothReleases()

	// After the trims, only a copy of the replicated state gives this voter the key's version and the writer's epoch.
	_, replicas := c.findLeader()
	requireNoError(c.t, c.Wipe(replicas[0]))
	c.waitUntilReady()
	c.transferLeadership("--to", replicas[0])
	load.waitForCommittedProgress()
	version := fmt.Sprint(load.stopAndVerify())

	c.restartAll()
	appendVersion := []string{"append", "--topic", ledgerTopic, "--key", ledgerKey, "--expected-version"}
	c.startReleasedCommand(append(appendVersion, "0", "repeated")...).waitForExit(1, "version "+version)
	c.startReleasedCommand(append(appendVersion, version, "next")...).waitForExit(0, "")
	c.startReleasedCommand("writers", "start", ledgerWriter).waitForExit(0, ledgerWriter)
	c.requireReleasedVoterRefusesItsData("voter-1")
}

// ledgerLoad appends the versions of one key with a fence and a cursor move, and reads them with a Kafka group.
type ledgerLoad struct {
	cluster kafkaCluster
	stop    func()
	// storedVersion is the last acknowledged one. The group has read all through consumedVersion, and committed after committedOffset.
	storedVersion, consumedVersion, committedOffset atomic.Uint64
	// startOffset is that of the log after the last trim.
	startOffset client.Offset
}

func startLedgerLoad(cluster kafkaCluster) *ledgerLoad {
	ctx, cancel := context.WithCancel(cluster.t.Context())
	var workers sync.WaitGroup
	load := &ledgerLoad{cluster: cluster, stop: func() { cancel(); workers.Wait() }}
	producer := connectClient(cluster.t, client.Config{Servers: cluster.ListMembers().ListAddresses(), Credentials: cluster.credentials})
	fence, err := producer.StartWriter(ctx, ledgerWriter)
	requireNoError(cluster.t, err)
	consumer := cluster.newFranzClient(kgo.ConsumeTopics(ledgerTopic), kgo.ConsumerGroup(kafkaGroup), kgo.DisableAutoCommit(), kgo.FetchMaxWait(100*time.Millisecond))
	cluster.t.Cleanup(load.stop)
	workers.Go(func() { load.appendVersions(ctx, producer, fence) })
	workers.Go(func() { load.consumeVersions(ctx, consumer) })
	return load
}

// appendVersions completes its last append after ctx has ended.
func (l *ledgerLoad) appendVersions(ctx context.Context, producer *client.Client, fence client.Fence) {
	move := client.CursorMove{Name: ledgerCursor}
	for version := uint64(1); ctx.Err() == nil; version++ {
		next := client.Event{Topic: ledgerTopic, Key: []byte(ledgerKey), Version: version, Data: fmt.Append(nil, version)}
		receipt, err := producer.AppendIf(context.WithoutCancel(ctx), fmt.Sprint("ledger/", version), client.Conditions{Fence: fence, Cursor: move}, next)
		if err != nil {
			l.cluster.t.Errorf("the append of version %d failed: %v", version, err)
			return
		}
		l.storedVersion.Store(version)
		move.From, move.To = move.To, receipt.Offset
		time.Sleep(5 * time.Millisecond)
	}
}

// consumeVersions permits repeats, which follow a failed commit.
func (l *ledgerLoad) consumeVersions(ctx context.Context, consumer *kgo.Client) {
	for ctx.Err() == nil {
		records := consumer.PollFetches(ctx).Records()
		for _, record := range records {
			version, err := strconv.ParseUint(string(record.Value), 10, 64)
			if consumed := l.consumedVersion.Load(); err != nil || version > consumed+1 {
				l.cluster.t.Errorf("the group read %q after version %d", record.Value, consumed)
				return
			} else if version > consumed {
				l.consumedVersion.Store(version)
			}
		}
		if len(records) > 0 && consumer.CommitRecords(ctx, records...) == nil {
			l.committedOffset.Store(uint64(records[len(records)-1].Offset))
		}
	}
}

// waitForCommittedProgress returns an offset that the group has committed, and that is several appends beyond the log's current end.
func (l *ledgerLoad) waitForCommittedProgress() client.Offset {
	t := l.cluster.t
	t.Helper()
	leader, _ := l.cluster.findLeader()
	minOffset := waitForValue(t, l.cluster.GetMember(leader).FetchStatus).EndOffset + 10
	return waitForValue(t, func(context.Context) (client.Offset, error) {
		offset := client.Offset(l.committedOffset.Load())
		if offset < minOffset {
			return 0, fmt.Errorf("the group has committed offset %d, expected %d", offset, minOffset)
		}
		return offset, nil
	})
}

// stopAndVerify returns the key's version, which must be that of the last acknowledged append.
func (l *ledgerLoad) stopAndVerify() uint64 {
	t := l.cluster.t
	l.stop()
	last, err := l.cluster.native.ReadLast(newWaitContext(t), ledgerTopic, []byte(ledgerKey))
	if expected := l.storedVersion.Load(); err != nil || last.Version != expected || string(last.Data) != fmt.Sprint(expected) {
		t.Fatalf("the key's newest event is %+v with the error %v, expected version %d", last, err, expected)
	}
	return last.Version
}
