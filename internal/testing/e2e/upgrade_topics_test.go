//go:build integration

package e2e

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

func TestUpgradeFromTheReleasedVersionWithTopics(t *testing.T) {
	releasedBinary := buildReleasedBinary(t, wire.FeatureLevel1)
	t.Run("level 1 stores neither topics nor writers", func(t *testing.T) {
		config := planCluster(t, localcluster.Config{VoterCount: 3, GatewayCount: 3, IsSecure: true, WrapCommand: forceRelays})
		releasedNames := []string{"voter-3", "gateway-1"}
		c := startMixedCluster(t, config, releasedBinary, func(member localcluster.Member) bool { return slices.Contains(releasedNames, member.Name) })
		for _, leader := range []string{"voter-1", "voter-3"} {
			c.runCommand("transfer-leader", "--to", leader)
			for _, name := range []string{"voter-1", "voter-2", "gateway-2", "gateway-3"} {
				c.requireTopicsAreRefused(name, "via "+name+" to "+leader)
			}
		}
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		_, err := connectToMember(t, c.GetMember("gateway-1")).Append(ctx, "refused", client.Event{Topic: "scans"})
		requireNoError(t, checkContains(fmt.Sprint(err), `"refused" refused`, "runs v0.1.0"))

		for _, name := range releasedNames {
			c.restartWithBinary(c.currentBinary, name)
		}
		c.waitForStatus(hasMaxFeatureLevel)
		c.appendToTopic("refused", "scans")
		records := c.requireEqualLogs()
		if index := slices.IndexFunc(records, func(r client.Record) bool { return r.Writer != "" }); index != 8 || len(records) != 9 {
			t.Errorf("the first of %d events with a writer is at offset %d, expected only the last of 9", len(records), index)
		}
	})
	t.Run("released clients read every event and check the history", func(t *testing.T) {
		config := planCluster(t, localcluster.Config{VoterCount: 3, GatewayCount: 1, IsSecure: true})
		c := startMixedCluster(t, config, releasedBinary, func(localcluster.Member) bool { return false })
		c.requireReleasedReadersSkipTopics()
		c.requireReleasedTailDetectsARollback()
	})
}

func forceRelays(member localcluster.Member) []string {
	if member.Role == service.RoleGateway {
		return append(member.Command, "--relay", "always")
	}
	return member.Command
}

// requireTopicsAreRefused also stores one event without a topic, under requestID.
func (c mixedCluster) requireTopicsAreRefused(name, requestID string) {
	sender, ctx := connectToMember(c.t, c.GetMember(name)), c.t.Context()
	_, appendErr := sender.Append(ctx, "refused", client.Event{}, client.Event{Topic: "scans"})
	_, createErr := sender.CreateTopic(ctx, "scans", 4)
	producer := sender.NewProducer(client.ProducerConfig{})
	producerErr := errors.Join(producer.Append(ctx, "refused", nil, client.Event{Topic: "scans"}), producer.Append(ctx, "successor", nil, client.Event{}), producer.Close(ctx))
	for _, err := range []error{appendErr, createErr, producerErr} {
		if !errors.Is(err, client.ErrInvalidRequest) || checkContains(err.Error(), "topics need feature level 2") != nil {
			c.t.Errorf("%s: the error is %v, expected a refusal that names the feature level", requestID, err)
		}
	}
	c.requireTopics(name, client.Topic{Name: "events", PartitionCount: 1})
	_, err := sender.Append(ctx, requestID, client.Event{})
	requireNoError(c.t, err)
}

// requireReleasedReadersSkipTopics restarts all members, so that the tails verify their history on a new connection.
func (c mixedCluster) requireReleasedReadersSkipTopics() {
	filter := []string{"--key-prefix", "parcel-1"}
	tail := c.startReleasedCommand("tail", "--from", "0", "--format", "jsonl")
	filteredTail := c.startReleasedCommand(append([]string{"tail", "--from", "0", "--format", "jsonl"}, filter...)...)
	appendEvents := func() {
		c.runCommand("bench", "--rate", "500", "--duration", "1s", "--topics", "scans,payments", "--keys", "100")
	}
	appendEvents()
	tail.waitForOutput(`"offset":`)
	filteredTail.waitForOutput(`"offset":`)
	c.restartAll()
	appendEvents()
	c.startReleasedLoad().waitForExit(0, "events read back")
	if first := readLog(c.t, c.GetMember("voter-1"))[0]; first.Topic == "" || first.Writer == "" {
		c.t.Fatalf("the first event is %+v, expected a topic and a writer", first)
	}
	c.requireReleasedReadersGetTheLog(tail)
	c.requireReleasedReadersGetTheLog(filteredTail, filter...)
}

// requireReleasedTailDetectsARollback keeps the cluster ID, so that only the batch checksums show the difference.
func (c mixedCluster) requireReleasedTailDetectsARollback() {
	names, image := c.ListMembers().ListNames(), localcluster.Config{Directory: c.t.TempDir()}
	requireNoError(c.t, c.Terminate(names...))
	copyDataDirectories(c.t.(*testing.T), c.config, image)
	requireNoError(c.t, c.Restart(names...))
	c.waitUntilReady()
	c.appendToTopic("replaced", "scans")
	tail := c.startReleasedCommand("tail", "--from", "0", "--format", "jsonl")
	tail.waitForOutput(`"request_id":"replaced"`)
	tail.sendSignal(syscall.SIGSTOP)

	requireNoError(c.t, c.Terminate(names...))
	for _, voter := range c.ListMembers().FilterByRole(service.RoleVoter) {
		requireNoError(c.t, localcluster.EmptyDirectory(voter.DataDirectory))
	}
	copyDataDirectories(c.t.(*testing.T), image, c.config)
	requireNoError(c.t, c.Reboot(names...))
	c.waitUntilReady()
	c.appendToTopic("replaced", "payments")
	tail.sendSignal(syscall.SIGCONT)
	tail.waitForExit(1, "differs from what this client read")
}

func (c mixedCluster) appendToTopic(requestID, topic string) {
	_, err := connectToMember(c.t, c.GetMember("gateway-1")).Append(c.t.Context(), requestID, client.Event{Topic: topic})
	requireNoError(c.t, err)
}
