//go:build integration

package e2e

import (
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

func TestReleasedClientsReadEveryEventAndCheckTheHistory(t *testing.T) {
	config := planCluster(t, localcluster.Config{VoterCount: 3, GatewayCount: 1, IsSecure: true})
	c := startMixedCluster(t, config, buildReleasedBinary(t, release030), func(localcluster.Member) bool { return false })
	c.requireReleasedReadersGetTopics()
	c.requireReleasedClientsFollowVersionedTopics()
	c.requireReleasedTailDetectsARollback()
}

func (c mixedCluster) requireReleasedClientsFollowVersionedTopics() {
	c.runCommand("topics", "create", "ledger", "--versioned")
	c.runCommand("append", "--topic", "ledger", "--key", "p1", "--expected-version", "0", "--fence", strings.TrimSpace(c.runCommand("writers", "start", "billing")), "versioned event")
	c.startReleasedCommand("append", "--topic", "ledger", "--key", "p1", "bypass").waitForExit(1, `topic "ledger" is versioned`)
	for _, filter := range [][]string{nil, {"--topic", "ledger"}, {"--key", "p1"}} {
		c.startReleasedCommand(append([]string{"read"}, filter...)...).waitForExit(0, "versioned event")
	}
}

// requireReleasedReadersGetTopics restarts all members, so that the tails verify their history on a new connection.
func (c mixedCluster) requireReleasedReadersGetTopics() {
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
	c.cloneVoterDirectories(c.config, image)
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
	c.cloneVoterDirectories(image, c.config)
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

func (c mixedCluster) cloneVoterDirectories(source, target localcluster.Config) {
	for _, name := range c.ListMembers().FilterByRole(service.RoleVoter).ListNames() {
		requireNoError(c.t, localcluster.CloneDirectory(filepath.Join(target.Directory, "data", name), filepath.Join(source.Directory, "data", name)))
	}
}
