//go:build integration

package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

// featureLevelObservation exceeds the delay after which a leader raises the feature level.
const featureLevelObservation = 7 * time.Second

// v0.3.0 upgrades directly, past feature level 4. The cases run one after another, because each applies a fixed load in real time.
func TestUpgradeFromTheReleasedVersion(t *testing.T) {
	released := buildReleasedBinary(t, release030)
	isAnyMember := func(localcluster.Member) bool { return true }
	t.Run("documented order", func(t *testing.T) {
		config := planCluster(t, localcluster.Config{VoterCount: 5, FollowerCount: 2, GatewayCount: 2})
		c := startMixedCluster(t, config, released, isAnyMember)
		leader, replicas := c.findLeader()
		c.upgradeUnderLoad(slices.Concat(c.listNames(service.RoleGateway), c.listNames(service.RoleFollower), replicas, []string{leader}))
	})
	t.Run("voters first", func(t *testing.T) {
		config := planCluster(t, localcluster.Config{VoterCount: 3, FollowerCount: 2, GatewayCount: 2})
		c := startMixedCluster(t, config, released, isAnyMember)
		leader, replicas := c.findLeader()
		c.upgradeUnderLoad(slices.Concat([]string{leader}, replicas, c.listNames(service.RoleFollower), c.listNames(service.RoleGateway)))
	})
	t.Run("TLS and an archive", func(t *testing.T) {
		config := planArchiveCluster(t, newArchiveDirectory(t))
		config.IsSecure, config.FollowerCount, config.GatewayCount = true, 2, 2
		config.BasePort = reserveBasePort(t, config.CountMembers())
		c := startMixedCluster(t, config, released, isAnyMember)
		c.upgradeUnderLoad(slices.Concat(c.listNames(service.RoleGateway), c.listNames(service.RoleFollower), c.listNames(service.RoleVoter)))
		c.requireRestoreKeepsFeatureLevel(config)
	})
	t.Run("voters lose their disks during the upgrade, and move after it", func(t *testing.T) {
		config := planCluster(t, localcluster.Config{VoterCount: 5, FollowerCount: 1, GatewayCount: 2})
		startMixedCluster(t, config, released, isAnyMember).upgradeWithLostDisks()
	})
	t.Run("released members cannot join a new cluster", func(t *testing.T) {
		config := planCluster(t, localcluster.Config{VoterCount: 3, FollowerCount: 1, GatewayCount: 2})
		startMixedCluster(t, config, released, func(localcluster.Member) bool { return false }).requireReleasedMembersAreRefused()
	})
	t.Run("a cluster that forms with a released voter starts at its level", func(t *testing.T) {
		config := planCluster(t, localcluster.Config{VoterCount: 3, GatewayCount: 1})
		c := startMixedCluster(t, config, released, func(member localcluster.Member) bool { return member.Name == "voter-3" })
		c.appendFiller(1)
		c.requireEqualLogs()
		c.requireReleasedFeatureLevel()
		c.requireZoneAfterUpgrade("gateway-1", "voter-3")
	})
}

// requireZoneAfterUpgrade gives a member a zone and a drain beside the last released member, which must list it throughout.
func (c mixedCluster) requireZoneAfterUpgrade(zonedName, releasedName string) {
	requireNoError(c.t, c.RestartWithFlags([]string{"--zone", "west", "--drain-timeout", "1h"}, zonedName))
	c.waitUntilReady()
	zoned, membersURL := c.GetMember(zonedName), c.GetMember(releasedName).HTTPURL+"/v1/members"
	waitForBody(c.t, zoned.HTTPURL+"/readyz", "true")
	requireNoError(c.t, syscall.Kill(zoned.PID, syscall.SIGTERM))
	waitForBody(c.t, membersURL, `"draining"`)
	requireNoError(c.t, c.RestartWithFlags([]string{"--drain-timeout", "0s"}, zonedName))
	c.restartWithBinary(c.currentBinary, releasedName)
	waitForBody(c.t, membersURL, `"west"`)
}

// upgradeUnderLoad upgrades the members in the order of names, while clients of both releases
// append and read, and verify what they were told.
func (c mixedCluster) upgradeUnderLoad(names []string) {
	c.startReleasedCommand("append", "--request-id", "before", "data").waitForExit(0, "offset 0")
	c.startReleasedCommand("cursors", "set", "billing", "1").waitForExit(0, "")
	releasedTail := c.startReleasedCommand("tail", "--cursor", "audit", "--format", "jsonl")
	load := c.startLoad()
	restartMember := func(binary, name string) {
		c.requireReleasedFeatureLevel()
		releasedLoad := c.startReleasedLoad()
		c.restartWithBinary(binary, name)
		load.waitForProgress()
		releasedLoad.waitForExit(0, "events read back")
	}
	lastName := names[len(names)-1]
	for _, name := range names[:len(names)-1] {
		restartMember(c.currentBinary, name)
	}

	// Until the level rises, every member can return to the released binary.
	for _, role := range service.Roles {
		name := names[slices.IndexFunc(names, func(name string) bool { return c.GetMember(name).Role == role })]
		restartMember(c.releasedBinary, name)
		restartMember(c.currentBinary, name)
	}
	if leader, replicas := c.findLeader(); leader == lastName {
		c.transferLeadership("--to", replicas[0])
	}
	load.waitForProgressAfter(featureLevelObservation)
	requireNoError(c.t, checkContains(c.runCommand("status"), fmt.Sprintf("[%q], run an older release", lastName)))

	restartMember(c.currentBinary, lastName)
	c.waitForStatus(hasMaxFeatureLevel, names...)
	c.startReleasedLoad().waitForExit(0, "events read back")
	load.verifyTrace()
	c.requireReleasedReadersGetTheLog(releasedTail)
	c.startReleasedCommand("append", "--request-id", "before", "data").waitForExit(0, "offset 0")
	c.startReleasedCommand("status").waitForExit(0, "billing")
	c.requireCursor("billing", 1)

	c.restartAll()
	for _, name := range names {
		c.requireMaxFeatureLevel(name)
	}
	c.requireReleasedVoterRefusesItsData("voter-1")
}

// upgradeWithLostDisks wipes a voter of each release under a leader of each release, and finally reboots and moves voters.
func (c mixedCluster) upgradeWithLostDisks() {
	load := c.startLoad()
	for _, name := range []string{"gateway-1", "voter-1", "voter-2"} {
		c.restartWithBinary(c.currentBinary, name)
	}
	for _, leader := range []string{"voter-1", "voter-5"} {
		for _, name := range []string{"voter-2", "voter-4"} {
			c.transferLeadership("--to", leader)
			requireNoError(c.t, c.Wipe(name))
			c.waitUntilReady()
			load.waitForProgress()
		}
	}
	c.requireReleasedFeatureLevel()
	for _, name := range []string{"voter-3", "voter-4", "voter-5", "follower-1", "gateway-2"} {
		c.restartWithBinary(c.currentBinary, name)
	}
	c.waitForStatus(hasMaxFeatureLevel, c.ListMembers().ListNames()...)
	basePort := reserveBasePort(c.t, 2)
	for index, name := range []string{"voter-2", "voter-4"} {
		address := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), uint16(basePort+2*index))
		requireNoError(c.t, c.MoveVoter(newWaitContext(c.t), name, address, index == 0))
		load.waitForProgress()
	}
	load.verifyTrace()
	eventCount := len(c.requireEqualLogs())
	requireNoError(c.t, c.Reboot(c.listNames(service.RoleVoter)...))
	c.waitUntilReady()
	if records := c.requireEqualLogs(); len(records) != eventCount {
		c.t.Errorf("the log has %d events after the reboots, expected %d", len(records), eventCount)
	}
}

// startReleasedLoad starts a short load, whose exit code is 0 only if every append succeeded and was read back.
func (c mixedCluster) startReleasedLoad() *testProcess {
	process := c.startReleasedCommand("bench", "--rate", "100", "--producers", "4", "--duration", "1500ms")
	process.waitForOutput("measuring")
	return process
}

// requireReleasedReadersGetTheLog stops tail, which prints JSON lines from offset 0 with filterFlags. The log must be idle.
func (c mixedCluster) requireReleasedReadersGetTheLog(tail *testProcess, filterFlags ...string) {
	readArguments := append([]string{"read", "--format", "jsonl"}, filterFlags...)
	expected := decodeEventLines(c.t, c.runCommand(readArguments...))
	tail.waitForOutput(fmt.Sprintf(`"offset":%d,`, expected[len(expected)-1].Offset))
	tail.sendSignal(syscall.SIGINT)
	for _, reader := range []*testProcess{tail, c.startReleasedCommand(readArguments...)} {
		reader.waitForExit(0, "")
		if actual := decodeEventLines(c.t, reader.readOutput()); !slices.Equal(actual, expected) {
			c.t.Errorf("%s printed %d events, which differ from the log's %d", reader.command, len(actual), len(expected))
		}
	}
}

// eventLine has fields that both releases print.
type eventLine struct {
	Offset    uint64 `json:"offset"`
	RequestID string `json:"request_id"`
	Data      string `json:"data"`
	Topic     string `json:"topic"`
	Writer    string `json:"writer"`
}

// decodeEventLines skips the messages of standard error.
func decodeEventLines(t testing.TB, output string) (decoded []eventLine) {
	for line := range strings.Lines(output) {
		if strings.HasPrefix(line, "{") {
			decoded = append(decoded, eventLine{})
			requireNoError(t, json.Unmarshal([]byte(line), &decoded[len(decoded)-1]))
		}
	}
	return decoded
}

// requireReleasedVoterRefusesItsData leaves the voter running with the current binary.
func (c mixedCluster) requireReleasedVoterRefusesItsData(name string) {
	requireNoError(c.t, c.Kill(name))
	startProcess(c.t, slices.Concat([]string{c.releasedBinary}, c.GetMember(name).Command[1:])).waitForExit(1, "use the quorlog release that wrote it")
	c.restartWithBinary(c.currentBinary, name)
}

func (c mixedCluster) requireRestoreKeepsFeatureLevel(config localcluster.Config) {
	c.waitForStatus(hasArchived(c.appendFiller(1)))
	c.loseAllDisks()
	startRestore(c.t.(*testing.T), config).waitForExit(0, "The archive ends at offset")
	// This voter has not run yet, so only the restore can have given its data the level.
	startProcess(c.t, []string{c.releasedBinary, "verify", c.GetMember("voter-1").DataDirectory}).waitForExit(1, "use the quorlog release that wrote it")
	restored := startPlannedCluster(c.t, config)
	restored.requireMaxFeatureLevel("voter-1")
	restored.requireCursor("billing", 1)
}

func (c mixedCluster) requireReleasedMembersAreRefused() {
	c.appendFiller(1)
	c.requireEqualLogs() // A replica outside the append's majority may not have stored any batch yet.
	_, replicas := c.findLeader()
	c.requireReleasedVoterRefusesItsData(replicas[0])
	oldNames := []string{"follower-1", "gateway-2", replicas[0]}
	for _, name := range oldNames {
		member, restart := c.GetMember(name), c.Restart
		if member.Role == service.RoleVoter {
			restart = c.Wipe
		}
		linkBinary(c.t, c.releasedBinary, member)
		requireNoError(c.t, restart(name))
		c.waitForStatus(hasWarning("this member's release is too old; upgrade this member"), name)
		c.waitForStatus(func(s service.Status) bool { return !s.IsReady && s.EndOffset == 0 }, name)
		requireStatusCode(c.t, sendHTTP(c.t, http.MethodGet, member.HTTPURL+"/v1/events?from=0", "", ""), http.StatusServiceUnavailable)
	}
	requireStatusCode(c.t, postEvent(c.t, c.GetMember("gateway-2"), "refused"), http.StatusServiceUnavailable)
	leader, _ := c.findLeader()
	c.waitForStatus(hasWarning(fmt.Sprintf("%q, are refused", oldNames)), leader)
	c.appendFiller(1)

	for _, name := range oldNames {
		linkBinary(c.t, c.currentBinary, c.GetMember(name))
	}
	requireNoError(c.t, errors.Join(c.Restart(oldNames...), c.WaitUntilReady(newWaitContext(c.t))))
	if records := c.requireEqualLogs(); len(records) != 2 {
		c.t.Errorf("the log has %d events, expected 2", len(records))
	}
}
